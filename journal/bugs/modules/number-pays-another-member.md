# A payment to an account's number went to another member

**Found** by a model, testing from outside. A member opened another's future number as an id before `marrow-jobs` began, and got its payments.

**Cause.** A stored id won over the index of numbers.

**Fix.** A name with both meanings fails its call or query. Where the signer must own the account, its own id still counts, or another member could lock its money in.

**Test.** `a_number_that_is_also_an_id_pays_nobody_and_locks_no_money_in`.

**Cost and limits.** An id in the form of a number now waits for the index too. A member can still make another's number unusable in this way, and the id keeps working. No form of number is free, since v1 takes any text as an id.
