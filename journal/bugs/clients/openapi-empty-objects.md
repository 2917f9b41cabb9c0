# The OpenAPI document gave a query no fields

Found by a model that generated a TypeScript client. `Query` became a type that no value has. So did both bodies of `/v1/recovery`, and those of `/v1/sync` had no schema.

**Fix.** `Query` lists Marrow's queries, and allows others. One pass over the finished document marks every other opaque body as a free object or as bytes.

**Test.** `test_no_body_or_field_is_described_as_holding_nothing` in `tests/test_openapi.py` walks the whole document, and compares the queries with `docs/marrow.md`.
