# A validator on a slow disk served ever older answers

**Found by** a model that wrote none of the code.

**How it showed.** With 400 ms added to each flush, a validator was 130 blocks and 83 s behind after 100 s. It said `serving`, and answered a balance of 29 where the truth was 144.

**Cause.** A validator that had caught up heard of the tip only from consensus, which works through its messages in order and so lagged with it. Old blocks kept coming, so it never counted as stale.

**Fix.** Validators keep asking a quorum for the tip, as followers ask their upstream nodes (`life/tip.rs`). Every node serves only while it has reached a tip that it asked for in the last 20 s, or 6⅔ block times.
The rule rests on the time of the question, so it also bounds a slow link, whose answers come late or never.

**Test.** `a_validator_that_gets_its_peers_messages_ever_later_serves_nothing_old`, in `crates/testing/sim/tests/nodes/serving.rs`. It delays the link: slow syncs of simulated consensus storage did not show the bug.

**Cost.** One small request to each other validator every 5 s, or 1⅔ block times. A validator that gets blocks but no answers from a quorum refuses clients, and goes on voting.

**Not chosen.** Pace reports carry heights, but reach only the coming leaders, and prove nothing.
