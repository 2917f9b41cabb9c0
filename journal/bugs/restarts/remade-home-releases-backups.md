# A home that was made again released a quorum of backups

Found by a model that wrote none of the code. Three backups waited for a fourth validator that was gone. Making its home again, as the manual says, let them seal new blocks over a final payment.

**Cause.** The muster was complete once everybody had answered, and an empty home answers too.

**Fix.** It takes f + 1 originals. Until then the validators fetch blocks and testify, and say that the chain has stopped.

**Twin.** Founders that all joined again on empty disks founded the chain a second time. One home that knows of an earlier one, by its keys' folder or its machine's memory, now stops that.
If none knows, disks and messages are those of a ceremony with copied keys. So that ceremony now waits too, until f + 1 homes are originals or vouched for, which is its cost:
`founders_that_all_join_again_from_backups_of_their_keys_wait_and_name_the_remedy`. The test that had such homes found a chain now demands that they cast no vote.

**What stays.** `deploy` founds a chain from copies of unused homes, with no person. Copying those same homes again to new machines gives the same disks and messages. `known_issue_founders_that_are_all_made_again_found_the_chain_anew` shows it.

**Tests.** `a_home_that_is_made_again_releases_no_backups_or_old_images_however_often_they_restart` and `second_homes_hold_up_a_founding_and_name_the_remedy`. [The decisions and costs](../../decisions/who-may-clear-a-muster.md) are shared with related bugs.
