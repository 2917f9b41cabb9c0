# A return gave an account to a key that nobody has

**Found** by a model, testing from outside. A conversion and its inverse shared a mistake, so a new account passed the round trip and returned with another owner.

**Cause.** Nothing asked the old code who owns a reverted record.

**Fix.** From protocol 5, a provisional call fails unless both modules export the same owner for each header that it writes. `upgrade propose` starts no provisional upgrade under protocol 4.

**Test.** `no_call_writes_an_account_that_would_return_to_another_owner`.

**Cost and limits.** While an upgrade is provisional, each written header costs two exports, which count as gas. A shared mistake in another field, such as a memo, has [its own entry](k88-return-is-not-tried.md). A chain that is provisional under protocol 4 already must rehearse its return.
