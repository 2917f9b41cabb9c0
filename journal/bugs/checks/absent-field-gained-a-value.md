# An optional field gained a value, and passed every check

**Found** by a model, testing 0.9.0 from outside (`absent-field-gains-value-unseen`). Every account without a limit answered `"limit": "0"` after an upgrade that said `PASSED`.

**Cause.** Any key that an old answer or row lacked was taken for a new field.

**Fix.** A field is new only if the old module gives it nowhere. `runtime check` goes by the answers to the old examples. The tools that read a ledger also go by the examples' rows and by all that the pass has seen, so they judge gains at its end. It holds at any depth.

**Twin.** A list whose elements gained a truly new field failed a rehearsal, though `runtime check` passed it. Both now use one function.

**It found one of ours.** `marrow-jobs` shows `floor` and `currencies` where `marrow-v4` leaves them out. It now declares that, so its hash has changed, and its code has not.

**Tests.** `an_optional_field_that_gains_a_value_is_a_difference`, `the_ledger_shows_that_a_field_is_optional_where_no_example_does`.

**Cost.** The pass hashes the names in each old answer and row, and parses only the first of each outline.
