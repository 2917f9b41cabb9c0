# `node may-stop` said yes across a change of roster, and the chain stopped

**Found by** a model that wrote none of the code. Seven validators were to become six. Twelve blocks earlier two that stay got a yes and stopped. The chain stopped at the change, with 4 of 6.

**Cause.** Leave counted a quorum of the present epoch only, and reports of readiness knew nothing of leave.

**Fix.** The node counts a quorum of each roster that it is in, the present one and the pending one. A newcomer that keeps up answers whether it stays, and asks for leave like the others. Two twins went with it:

- Leave that was given before the motion: a node that has leave reports that as an obstacle, to a roster and to a protocol.
- A pending protocol with `--leave-behind`: validators that lack it do not count towards the quorum that stays.

**Tests.** In `crates/testing/sim/tests/nodes/leave.rs`: `leave_before_a_change_of_roster_spares_a_quorum_of_the_next_one` and the three after it. On real processes the second to ask now gets a no, and the chain goes on.

**Cost.** The next roster counts from the motion on, however far off its height is. So while a newcomer is still catching up, a small network may give no leave. A yes that is not used can make a change lapse within its 120 s.

**What it does not cover.** `voters` in `/v1/node` and the metric describe the present roster only. A node on 0.5.0 answers by that too.
