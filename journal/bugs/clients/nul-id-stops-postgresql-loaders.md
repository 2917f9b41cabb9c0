# An id with U+0000 stopped other members' PostgreSQL loaders

Before `marrow-v4`, any member could open an account whose id has U+0000, which neither `text` nor `jsonb` accepts. Such ids stay in the ledger for good.

The mirror escapes that one character with U+2400, in every text that it stores. A backslash would have changed the text of many ordinary calls, and `bytea` would have made every query awkward.
`tests/test_statements.py` mirrors such an id beside one that looks like its escape.
