# One damaged block kept the rest of its file from the archive

**Found by** a model that wrote none of the code, by reading.

**Cause.** After a block that it could not read in a file that was set aside, the archiver went on at the next file. Up to 1,023 intact blocks were then free to be pruned, or erased by a restore.

**Fix.** It goes on at the next height that any file may hold. That includes an audit's archives, which it had left out too.

**Test.** `a_damaged_block_in_a_file_that_was_set_aside_costs_no_later_one`, in `crates/node/chain/tests/chain/history_archive.rs`.

**Cost.** One short listing of the archive for each unreadable block.

**A wrong guess.** The first test passed without the fix. The bug needs a present run of blocks, as a state sync leaves.
