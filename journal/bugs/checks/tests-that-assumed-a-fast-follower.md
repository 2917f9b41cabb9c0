# Two tests assumed that a follower was fast

**Found by** CI, which refused a submission, and by a run of the suite under a load of about five times the cores.

- `test_reads_of_a_silent_bucket_are_refused_and_hold_up_no_others` got a 200 where it demands a refusal. It took height 230 as proof that block 2 was pruned, but pruning waits for the archiver, and a follower that catches up gets there first. That cause is from reading: the failure did not recur here. It now also waits until the block's files are gone.
- `test_a_follower_syncs_through_the_balancer` paid through a follower that had just started, and the command gave up while that replayed 265 blocks. It now waits for `/readyz` first.

No assertion changed.
