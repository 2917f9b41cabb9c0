# A payment that was signed again got 202, and was dropped

**Found by** a model, testing 0.7.0 from outside. Around four revocations, 10 of 201 payments that had got 202 under the new key never ran.

**Cause.** An id does not cover the signature. The pool kept only the first copy, and dropped it with its key. A follower did not pass the second copy on.

**Fix.** A waiting call keeps a signature for each key that a client has sent it under. After a revocation it takes one that still holds, and is sent to the leader again. A follower asks upstream about each new signature.

**Test.** `a_payment_that_is_signed_again_before_its_node_sees_the_revocation_runs` forces the race, on a validator and on a follower.

**Cost.** 24 bytes for each waiting call, and 96 for each further signature. A leader that still holds the old copy ignores the new one, so the payment may wait one block more, and can expire if it had only one left.
