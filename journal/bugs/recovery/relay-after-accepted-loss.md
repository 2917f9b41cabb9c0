# A follower relayed an expired payment after an accepted loss

**Found by** reading [the earlier fix](expired-runs-after-accepted-loss.md), and then shown on real processes. No release has that fix.

**How it showed.** A follower was cut off with a payment, which expired. The operators gave those blocks up. A proxy then failed only `/v1/sync`, the follower relayed the payment, and it ran. With the proxy whole it did not.

**Causes.** The follower asked one node for a recovery, once, after a silence.

- It took any failure of a ready node for "none", since 0.4.0 refuses the question.
- It then sent to other nodes too.
- It asked only for terms after its own, and a loss may have given that one up.

**Fix.** Before each request of the relay, it reads that very node's handovers from the first term on. It sends nothing unless it knows every loss there, and has reached the last term. Only a node's own `malformed` counts as 0.4.0. The same holds for waiting approvals.

**Tests.** `crates/testing/sim/tests/nodes/relayed_loss.rs` has one for each cause, and a control. The three failed before. The answer of 0.4.0 has no test, and was tried on real processes.

**On real processes.** The same case then relayed nothing, in one run.

**Cost.** One more request for each resend, or two and the handovers' bytes on a chain that has had any.

**What a follower cannot close.** The question and the payment are two requests, so a follower that is paused between them can still send one batch late. A follower of 0.5.0 asks nothing. Only the validators can refuse those.
