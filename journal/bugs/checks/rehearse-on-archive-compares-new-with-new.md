# On a snapshot of H-1, `rehearse` took the pending module for the old code

Found by a model that wrote none of the code. On an archive's snapshot the faulty module that had been enacted passed, and the right one failed with an error that v1 cannot give.

**Cause.** The old side was the snapshot's next block, and that block enacts the upgrade that is locked in.

**Fix.** The old side and the warm-up start from `State::unhindered`, which has no pending upgrade. It also has the new side's limits and protocol.

**Test.** `on_the_last_block_before_an_upgrade_the_old_code_is_the_one_that_ran_it`. There is no cost.

A first version checked the module against the protocol that `--block-time` brings, and not the snapshot's. That passed a module which reads the clock on a chain that cannot run it, and broke `calibrate`.
Running every planted module on both releases showed it, and `another_block_time_lets_in_no_code_that_the_chains_protocol_refuses` keeps it out.
