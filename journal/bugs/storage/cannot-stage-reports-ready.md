# Validators that could not stage reported ready, and all halted at H

**Found by** a model that tested 0.9.0 from outside, with the script `validators-that-cannot-stage-report-ready`. It ran validators under a filter that refuses `sync_file_range`.

**Causes.** That call is only a hint, but just one of its refusals was forgiven. A failure of staging was only logged. And from H on, any second failure of the disk in staging halted the node, though its blocks would have worked.

**Fix.** Each way of refusing the call is forgiven. The stager keeps its latest failure until it gets further, and a validator that has one is not ready. If it has reported ready already, it objects after failing in three blocks, since nothing else takes a report back.
From H on, a failure halts the node only if the disk also refuses a small file. Otherwise the blocks convert for themselves.

**A wrong guess.** I first let no failure of the disk in staging halt a node. But `a_validator_whose_disk_fails_for_two_block_times_keeps_its_budget` rightly wants the halt when no commit could work either. Hence the probe.

**Tests.** `validators_whose_staging_keeps_failing_are_not_ready`, `validators_whose_staging_fails_from_the_lock_height_on_convert_in_their_blocks` and `a_stager_is_in_trouble_until_it_gets_further`.

**Cost.** A node that converts in its blocks may overrun. An objection is final, so a validator whose disk recovers does not count for that upgrade.
