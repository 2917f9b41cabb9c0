# An upgrade that erased a stored field, or removed a call, passed every check

The guide's steps for a second upgrade kept the first one's conversion, whose `tier: 0` still compiled. No row showed the field, and the tools compared only rows and answers.

Modules now carry [a schema](../../decisions/schemas-and-expectations.md), by which every stored field, call and query is compared. `runtime next` writes a conversion that carries every field over.
`test_a_field_that_no_row_shows_cannot_be_erased` in `tests/test_authoring.py` demands that the generated tests and `rehearse` name the field, even with a declaration left over from the upgrade before.
