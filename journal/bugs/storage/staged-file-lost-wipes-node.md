# A lost staged file made a validator erase its state and history

**Found by** a model that wrote none of the code.

**How it showed.** A staged segment that no commit used was removed between a block's execution and its commit. The validator halted as damaged, and fetched everything anew.

**Cause.** The commit's check of the segment gave `Fault::Damaged`.

**Fix.** It gives `Fault::Unstaged`, which is no damage, so the node starts again and replays the block. A staged file that is cut or overwritten can fail a read before that check, in the block or in the commit.
So the node takes no fault for damage while the store knows of a staged file that something else has changed. Real damage shows again after the restart, when nothing is staged.

**Test.** `a_staged_file_that_is_lost_or_cut_between_a_block_and_its_commit_is_no_damage`, in `crates/testing/sim/tests/nodes/staging.rs`.

**Not covered.** A bit that flips in a staged file, unseen by the file system, still counts as damage to the state.
