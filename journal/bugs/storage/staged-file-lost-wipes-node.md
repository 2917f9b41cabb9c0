# A lost staged file made a validator erase its state and history

**Found by** a model that wrote none of the code.

**How it showed.** A staged segment that no commit used was removed between a block's execution and its commit. The validator halted as damaged, and fetched everything anew.

**Cause.** The commit's check of the segment gave `Fault::Damaged`.

**Fix.** It gives `Fault::Unstaged`, which is no damage, so the node starts again and replays the block. A staged file that is cut or overwritten can fail a read before that check, in the block or in the commit.
So the node takes no fault for damage while the store knows of a staged file that something else has changed. Real damage shows again after the restart, when nothing is staged.

**Test.** `a_staged_file_that_is_lost_or_cut_between_a_block_and_its_commit_is_no_damage`, in `crates/testing/sim/tests/nodes/staging.rs`.

**An unseen flip (K13)** that failed a block or a commit still counted as damage to the state. After a fault the store now reads the staged file that it names, and compares its checksum: `a_fault_from_an_unseen_flip_in_a_staged_file_is_no_damage_to_the_state`.

## Flips that nothing reads before the commit

A commit takes a staged file as it is, so 0.8.0 let such a flip into the state, and the node later fetched its whole state again. Now [the checkpoint reads staged bytes again](../../decisions/rereading-staged-bytes.md), and a mismatch costs a restart and the replay of a few blocks.
The test is `a_bit_that_flips_unseen_in_a_staged_file_does_not_reach_the_state`. A flip after the checkpoint is damage to the state, like one in any older file.
