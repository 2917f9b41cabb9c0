# A module without `stepwise-buckets` created money

Found by a model that wrote none of the code. It was proposed, uploaded and enacted with exit 0, and a transfer made 4,242 cents.

**Cause.** The host cannot check totals without that section, and nothing asked for it.

**Fix.** Protocol 3 refuses its upload, and so does a rehearsal on such a chain.

**Under protocol 2.** `upgrade propose` and `devnet upgrade` refuse it. An upgrade that is authorized already goes ahead.

**Test.** `a_module_whose_totals_nothing_checks_is_not_stored` in `engine/tests/engine/brakes.rs`, and
`test_a_module_whose_totals_nothing_checks_is_not_proposed` in `tests/test_motions.py`.

**Cost.** Going back to a module of an older SDK needs a new build of it.

A module that runs already stays unchecked. Protocol 3 makes [an exception for `marrow-v1`](first-module-unchecked.md).
