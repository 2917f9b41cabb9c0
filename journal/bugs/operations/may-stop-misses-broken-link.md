# `node may-stop` said yes while two other validators could not reach each other

**Found by** a model that wrote none of the code.

**How it showed.** Two of four had stale addresses for each other. The chain ran at full speed, a third got a yes, and after its stop 2 to 4 blocks came in 40 s.

**Cause.** A node counted the votes that it heard itself.

**Fix.** Each peer's answer to [the question for leave](may-stop-reserves-nothing.md) lists its links. Only those count that have links to a quorum among those that count. `node ready` asks the same for its `margin`.

**Test.** `two_validators_that_cannot_reach_each_other_leave_no_margin`, in `crates/testing/sim/tests/nodes/leave.rs`.

**Cost.** 32 bytes for each validator in each answer. A peer on 0.5.0 cannot list its links, and is taken to have all.
