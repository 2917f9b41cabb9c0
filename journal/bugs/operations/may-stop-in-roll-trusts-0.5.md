# `node may-stop` counted a validator that had stopped applying blocks, and passed on an old node's yes

Found by a model that wrote none of the code. A validator woke about 135 blocks behind. The command, asking a node of 0.5.0, said yes, and the stop stalled the chain for 3.3 to 7.9 s in three runs of three.
A node of 0.6.0 counted a stuck validator too, for 5 blocks and one period.

**Fix.** A node counts only the peers that apply a block after the request. It uses questions that 0.6.0 answers, so that holds in a roll.
For a node that itself runs 0.6.0, the command first waits for 7 blocks and one period, by which time that node has dropped any validator that was stuck at the start. An older node gets a no.

Having the command ask the other validators lost, since a home knows their peer addresses, but not their APIs.

**Tests.** `a_validator_that_has_just_stopped_applying_blocks_is_not_counted_on` in `crates/testing/sim/tests/nodes/leave.rs`, and `test_the_yes_of_a_release_that_gives_no_leave_is_not_passed_on` in `tests/test_health.py`.

**Cost.** A yes takes one more block. With a stuck peer, the answer takes 5 block times and 4 s.
