# An honest validator was ignored for forwarding 65 invalid calls

**Found by** a model that wrote none of the code, by reading. One that is a block behind the removal of a member forwards any number of those.

**Cause.** The limit dates from when each such call cost a signature check. Envelopes have since come first, so it costs a hash, as a repeat does. Repeats had no limit, so it bounded nothing, with or without colluders.

**Fix.** The limit is gone. A peer that forwards a bad signature is still ignored.

**Test.** `a_validator_that_forwards_a_former_members_transactions_is_heard_but_not_a_forger`, in `crates/testing/sim/tests/nodes/serving.rs`. It replaces a test that demanded the opposite.

**Cost.** None beyond the link's quota.

**Its neighbour.** A call that new code no longer knows failed if a validator had accepted it, and expired if a follower had. Now [a validator holds whatever a follower accepts](../pool/lasting-overload-expires-accepted.md#on-followers), so it fails in both cases, unless that validator stops.
