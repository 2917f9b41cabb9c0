# Homes that were left behind reverted a payment

Found by a model that wrote none of the code.

**How it showed.** All homes were copied to other folders, vouched for, and went on. Three of the old ones were then started, and sealed new blocks over a final payment.

**Cause.** The machine's memory had a link for each *place*. The old place's link still matched the old home, which made it an original at any age.

**Fix.** The link belongs to the validator, wherever its home is. No user can replace another's link, so each has one. Another user's link cannot be trusted, and only makes a home wait until all have answered.

**Test.** `a_home_that_was_left_behind_is_no_original_once_its_copy_has_voted_elsewhere`, in `home/src/provenance.rs`.

**Cost.** Two copies of one network on one machine now doubt each other. `STEPWISE_MEMORY_DIR` parts them, which the tests of released homes use.

**What no rule can close.** A home that is left behind on *another* machine, which has not rebooted. In one world a quorum is killed, and is started a week later while the rest stay off. In the other its homes were copied away and went on,
and the old ones are started while the copies are silent. The old machines see the same in both, and the first must resume with no person. It is [the case of young images](known10-disk-images-revert.md), so the manual says to delete a home that has moved.
