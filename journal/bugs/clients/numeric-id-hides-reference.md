# A payee loses its reference if a batch's amount equals another party's account id (open)

**Found** by a model, testing 0.7.0 from outside. It has no fix and no test yet.

**Kind:** Wrong. **Promises:** STMT3, ACC3. **Takes:** plain use under `marrow-v4`, with numeric account ids and a coincidence.
It has the cause of the known `excerpt-shows-other-legs`, whose note predicts it by reading. It needs no alias, so a fix of aliases alone misses it.

A batch pays 5000 each to the accounts `5000` and `a2`. **Got:** a2's owner gets the excerpt `{}`, and its search by reference answers 200 with no call. The statement lacks the reference even without a certificate.

**Cause:** `Parties::of` in `crates/ledger/types/src/api/excerpt.rs` takes `amount` for a key that names a party, so the leg seems to have two counterparties.
**Fix to try:** take those keys from the module, and never from values.

**Runs:** 2 of 2. The control holds.
