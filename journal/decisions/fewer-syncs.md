# A block makes about a dozen syncs, and waits for three

Under `strace`, an idle validator of 0.6.0 made 36 syncs a block, and 31 were those of the consensus library. Under load a study counted about 50, with 14 in the budget.

| Where | Options | Chosen, and why |
|---|---|---|
| Consensus | Larger sections; skipping the syncs of caches; a fork of the library; or packing its files beneath it | Packs. The library keeps every promise that it relies on, and files that it syncs together share one sync. Larger sections leave the syncs of each entry's index and value |
| The state | Sync at each commit; or only at checkpoints, since the history can replay the rest | Checkpoints, in the background, every 8 blocks. An unsynced manifest with checksums keeps a mere kill from replaying anything |
| The history | One file for bodies, receipts and headers; or the first two synced at once | The second. It makes three syncs in two waits, and keeps the format. The goal of two syncs needs the first |

**What failed.** Each frame of a pack has a file of its own. That makes 12 syncs a block in the long run, but 23 in a node's first 70 blocks, since making a file costs three. Letting up to 32 frames share a file kept 61 blocks' worth on disk in place of 26, where the limit is 30, so that was taken back.

A checkpoint comes sooner when it would free an eighth of the store or sync 512 MiB, so a sweep at full speed between long blocks still has one in most blocks. Commits do not wait for it.

The simulated disks cut the power at every write (`state/tests/suite/checkpoints.rs`, `chain/tests/chain/data.rs`) and tear frames (`host/src/runtime/pack/tests.rs`). `scripts/benchmarks/power_loss.py` checks real cuts.
