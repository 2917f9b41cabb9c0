# A power cut after a joiner's first vote hid the gap in its record (K22)

Found by a model, testing from outside on real processes.

- **How it showed.** A recovery dropped a final payment with no `--accept-loss`.
- **Cause.** The gap was stored after the vote, by a task that the vote did not wait for. An old disk under a surviving mark had the same window.
- **Fix.** The record has a field for the gap, and the signer allows no vote until the disk has it.
- **Test.** `a_home_that_lacks_votes_casts_none_before_its_disk_says_so`.
- **Cost.** One sync at each join.
