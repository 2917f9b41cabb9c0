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

## Still lost if every upstream node restarts too (K62, open)

Then the damaged copy is the only one of that state. No payment is lost, and an audit can start from an earlier snapshot. Three designs were worked out, and none was built.

| Option | Why not |
|---|---|
| The peer copies the reserved state | A validator would need room for a second ledger, in a migration |
| The store keeps a second commit through restarts | It needs a new store format, and still fails if the peer is off at H-1 or short of disk |
| The follower checks its state once the upgrade is pending | Its repair is a state sync, which can skip H. That loses the archive after one fault, where it now takes two |
