# A slow state sync started from nothing, again and again

**Found** by a model that reviewed 0.6.0, with a follower on a slow link and a disk of two states.

**Cause.** When the download ended, the peers had pruned the next block. The node kept its state for the next download only if one and a half states were free beside it, since nothing freed what a download replaced.

**Fix.** A download [always works in place](../../decisions/sync-in-place.md), and cleans the store when room runs short.

**Test.** `a_download_whose_target_is_rewritten_goes_on_in_place_through_power_cuts`, `a_state_stays_for_the_download_on_a_disk_of_two_states_and_so_do_the_blocks`.
