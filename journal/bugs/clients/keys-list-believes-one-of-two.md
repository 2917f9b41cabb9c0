# `keys list` believed one of two nodes

The author of [the fix to K44](k44-one-of-two-fakes-a-success.md) noted this twin.

**Cause.** The commands asked over a third of the nodes for a member's keys, which of two is one. So a liar could also say that a key was revoked.

**Fix.** They use the rule for outcomes, as Python does.

**Test.** `test_one_of_two_cannot_fake_a_members_keys`.

**Cost.** With one of two nodes down, `keys list`, `add` and `revoke` need `--trust-either`, or only the other's URL.
