# A payee lost its reference if a batch's amount equalled another party's account id

**Found** by a model, testing 0.7.0 from outside. A batch paid 5000 each to the accounts `5000` and `a2`. The owner of `a2` got the excerpt `{}`, and its search by reference found nothing.

**Cause.** The excerpt took `amount` for a key that names a party, so the leg seemed to have two counterparties.

**Fix and cost.** Those of [excerpt-shows-other-legs](excerpt-shows-other-legs.md).

**Test.** `tests/test_others_business.py` pays 5 to the account `5`.
