# Two operators could both get a yes from `node may-stop`

**Found by** a model that wrote none of the code, by reading. A validator that hung with its links up also still counted for about 13 s.

**Cause.** The answer came from votes heard lately, and told nobody.

**Fix.** After such a yes, the command asks its node for leave. The node first marks itself as leaving, and then asks each voter whether it votes and is not leaving. It takes a quorum of fresh answers.
The mark lasts 120 s, or until the process ends. Of any validators that got leave, the last to ask has counted none of the others. The request is signed with the validator's key, or anybody who reaches the API could block every stop.

**Tests.** `crates/testing/sim/tests/nodes/leave.rs`, and `test_two_operators_cannot_both_get_leave_to_stop_and_a_stranger_cannot_ask` in `tests/test_health.py`.

**Cost.** A yes that is not used can deny another operator for two minutes, so monitors must use `node ready` or the metric. Two who ask at once may both get a no. There is a new route and a new sync message.

**What it does not cover.** A node on 0.5.0 neither reserves nor sees a leave. The command says so, and a peer on 0.5.0 counts if it shows a recent block when asked. `/v1/node` and the metric still go by votes heard lately. `node ready` asks the peers, and reserves nothing.

**Not chosen.** Reservations that peers hold need a release, and a quorum that agrees on them.
