# A follower archived a damaged state in silence

Found by a model that wrote none of the code. A bit flipped in a cold page before H. The follower copied it, mended its own state later, and served. The archive failed only when an auditor used it.

**Cause.** The copy was of bytes, unchecked.

**Fix.** Every page of the copy is checked before the folder counts as an archive. If one fails, the node logs that there will be none, removes the folder, and treats its state as damaged.

**Test.** `a_damaged_state_is_not_archived`, in `crates/node/chain/tests/chain/archive.rs`.

**Cost.** The follower's wait at H grows by a read of its state. Not measured.

## The archive was still lost

Peers had moved past H-1 by the time that the check failed.

**Fix.** The follower leases that state from its upstream nodes before it copies, and downloads the archive from them if its own copy is damaged. The sync that then repairs its state gives the archive its blocks before it prunes any.

**Test.** `the_peers_state_is_archived_in_place_of_a_damaged_one_though_they_move_on`.

**Cost.** The upstream nodes cannot free the old state while the follower copies. They end that lease, like any other, before half of their free disk is gone.

**Way not taken.** Checking the state when the upgrade is authorized. The notice can be ten blocks, and a repair fetches the whole state. Damage can also come after the check.

**What remains.** Peers offer only their last two sealed states. So a follower that is further behind at H, or a block H-1 without its own seal, leaves nothing to lease.

## And lost if the follower was behind

Peers keep a state for two blocks, so a follower that reached H later found none to lease.

**Fix.** It asks for the lease while the upgrade is pending, and keeps asking. A peer notes that, and grants it on reaching the height. Having every node keep H-1 unasked was rejected, since a migration then pins the whole old state on nodes that no archive needs.

**Limit.** The lease still ends after two minutes without a request, when the peer restarts, or when its disk runs short.

**Test.** `a_damaged_node_that_reaches_h_long_after_its_peer_still_gets_its_archive`.

## And lost if every upstream node restarted (K62)

A lease lived in its peer's memory, and checking a large copy takes hours. The follower also gave up on the download after 20 s.

**Fix.** A peer writes the reservation to `history/reserved`. At H-1 it copies its manifest to `state/manifest.kept`, and its store removes no segment that this names. The next process leases that state anew. The lease ends by the old rules, which frees the files, and so does a start on a full disk.
The follower waits for as long as all its upstream nodes are away, and for ten minutes if only some are.

**Tests.** `a_damaged_node_gets_its_archive_from_a_peer_that_has_restarted`, `a_damaged_node_waits_for_a_peer_that_has_lost_power` and `a_reserved_state_is_freed_once_nobody_asks_or_the_disk_is_full`.

**Cost.** Two small synced files for each migration, on the nodes that an archiving follower asks. Earlier releases ignore both, and remove the segments. Each restart lets the lease take half of the space that is then free.

| Option | Why not |
|---|---|
| The peer copies the reserved state | A validator would need room for a second ledger, in a migration |
| The peer links its files | The checks of room would take them for a backup's, and not every file system has links |
| The follower checks or copies its state once the upgrade is pending | The notice can be shorter than the check. Its repair is a state sync, which can skip H |

## And lost if the damage showed before H

A run of that fix on real processes found this. The follower met the damage a block early, and its repair took the peers' latest state.

**Fix.** It notes the height in `history/awaited`, goes on asking for that lease while it has no state, and syncs to that state if a peer offers it. After ten failures it takes the latest.

**Test.** `a_node_that_meets_damage_before_h_is_repaired_with_the_state_that_it_is_to_archive`.

## And lost if no peer was asked in time (K62)

No peer had the state at H-1 if the follower was off for over two minutes around H, if the peers ran short of disk, or if that block had no seal of its own. This entry said that only a second ledger on every node would help. That was wrong: the follower can keep one itself.

**Fix.** [A base and every block since](../../decisions/one-archive.md). It replaces all the leases above, and their tests.

**Test.** `a_damaged_node_that_was_off_at_an_upgrade_gets_its_archive`.
