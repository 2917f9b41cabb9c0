# A payee could open other banks' legs of a batch, and hide their own from them

**Found** by a model, testing 0.7.0 from outside. It merged empty accounts named `MRW` and `30000` into its own, and its feed then showed whole batches.

**Cause.** The excerpt guessed which keys name accounts, from any text that equalled an id or an alias.

**Fix.** The module says. A field names an account if `prepare` names its text, and also names another text that is put in its place. An earlier module on chain answers for a call that the present one refuses. An account that no such field names never opens an element of a list.

**Wrong guesses.** The schema cannot help, since released modules describe an id as a plain string. The first rule asked only whether the named places changed, but another currency adds a setting to them. The test of two chains caught that.

**Tests.** `tests/test_others_business.py` and `no_id_or_alias_that_equals_another_field_opens_or_hides_a_leg`. The script and its control hold.

**Cost.** About three calls of `prepare` for each excerpt, which was not timed. A module whose `prepare` does not name the payees in a list shows them no leg.
