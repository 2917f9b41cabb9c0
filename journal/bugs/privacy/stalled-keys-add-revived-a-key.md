# A stalled `keys add` brought back a key that had been revoked

A model found it, testing 0.9.0 from outside (`stalled-keys-add-revives-revoked-key`). The change was final, the link stalled, and the member revoked the key elsewhere. Both clients then signed the change again.

**Cause.** They looped until the keys showed their edit, and could not tell a change that came first from one that undid theirs.

**Fix.** They sign again only if the sequence has risen by one since they signed, which proves that theirs never ran. Otherwise they fail and say why. The same holds for a revocation.

**Test.** `tests/test_key_changes.py`, for both clients.

**Cost.** A command that loses the race against two other changes must be repeated by hand.
