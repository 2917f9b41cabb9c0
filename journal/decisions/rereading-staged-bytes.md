# A checkpoint reads staged bytes again

**The problem (K13).** A commit takes a staged file as it is. A bit that flipped there unseen became part of the state, and the node later fetched its whole state again.

| Option | Verdict |
|---|---|
| Leave it, since a flip just after any check looks the same | 0.8.0's choice. But staged work is about to wait on disk for a whole notice, and not for a few blocks |
| Read the bytes in the block that adopts them | That is within the budget's time |
| Drop them from memory, and read them from the device at the checkpoint | It was built for 0.8.0. Every migration then moves the ledger over the disk three times in place of two |
| **Read them at the checkpoint, from wherever the kernel has them** | Chosen. It checks the bytes that the node would read next. A store that fits in memory pays a copy and a checksum, and no disk operation |

A mismatch restarts the node, which opens the checkpoint before and replays at most eight blocks.

**What it costs.** In a store of over 6 GiB, staged entries are dropped from memory when they are written, so those are read from the device, and dropped again. One checkpoint runs at a time, beside the blocks, and nothing else paces it. That was not measured.
A flip on the device under a cached page is not seen. It is damage to the state, as in any older file.

**What it broke.** A rehearsal keeps staged pages as differences from a prediction, so reading them again converted every adopted item a second time, within the block's commit. On a million accounts the worst commit took 4,886 ms, and the rehearsal failed.
A checkpoint now passes over such files, and it takes 69 ms. A node's files are never packed.
