# Nodes that go back, and the last resort

## Old balances from a restored quorum

Three of four validators ran `snapshot restore --discard-newer` while the fourth was away. With 0.4.0 and real processes they logged
"caught up" at height 110 of 212, and the chain had not moved 24 s after the fourth returned. There were two causes.

**A quorum's tips show the end of the chain only if nobody forgets a block.**

| Option | Verdict |
|---|---|
| Keep the newer blocks, and replay them | It loses nothing, but the option exists to get rid of data that is damaged or wrong |
| Ask consensus for its final height | Done as well. It fails if `consensus/` is emptied too, and a validator that lagged learns nothing from it |
| **Keep the highest sealed header, and show it as the tip** | About 500 bytes. Peers of 0.4.0 understand it, and `genesis from-snapshot --home` reads it |

**"More than a third have nothing later" was taken for the end of the chain,** even with a later seal in hand. A height that is known to be final
is now sought on every peer. If its only holder has pruned it, a state sync follows, but only for a block at least three below the known
tip. Nearer the tip, honest peers may be about to store it, and one liar could force a sync by saying "pruned".

## A failed fsync

ext4 and XFS can mark pages clean after a failed write-back. The restarted node read the last header from the cache, synced without
error, and served a block that the device lacked. `MemDisk` now does the same. Only the last header is in doubt, since bodies and receipts are synced
before it is written, and the store cuts off what its manifest does not name. So opening writes that one record again.

## A new chain needs a new id

The id covers accounts, code, keys and terms. Operators who keep their cards, on a ledger whose payments cancel out, would found the old id again, and
old signed transactions would run twice. A new field in the genesis document would need a new format. `epoch_blocks` has no effect and is
covered by the id, so it carries 48 bits of the last block's hash.

An open migration is completed offline rather than carried over: height 0 then has one layout, as every tool assumes.
