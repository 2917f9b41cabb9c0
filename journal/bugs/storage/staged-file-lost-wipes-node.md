# A lost staged file made a validator erase its state and history

**Found by** a model that wrote none of the code.

**How it showed.** A staged segment that no commit used was removed between a block's execution and its commit. The validator halted as damaged, and fetched everything anew.

**Cause.** The commit's check of the segment gave `Fault::Damaged`.

**Fix.** It gives `Fault::Unstaged`, which is no damage, so the node starts again and replays the block. A staged file that is cut or overwritten can fail a read before that check, in the block or in the commit.
So the node takes no fault for damage while the store knows of a staged file that something else has changed. Real damage shows again after the restart, when nothing is staged.

**Test.** `a_staged_file_that_is_lost_or_cut_between_a_block_and_its_commit_is_no_damage`, in `crates/testing/sim/tests/nodes/staging.rs`.

**An unseen flip (K13)** that failed a block or a commit still counted as damage to the state. After a fault the store now reads the staged file that it names, and compares its checksum: `a_fault_from_an_unseen_flip_in_a_staged_file_is_no_damage_to_the_state`.

## No check can keep every flip out

A commit takes a staged file as it is, so the file becomes the state. Any check reads a byte for the last time at some moment. A run in which the byte flips just after that looks the same as one in which it does not, and only the second may commit. Copying the file moves that moment to the copy.

So such a flip is damage to the state, like one in any older file. The record's checksum finds it, and the node fetches its state again. `a_bit_that_flips_just_before_a_commit_is_found_like_one_that_flips_just_after` shows that the two are one case.

Reading every staged byte again catches the earlier flips. That [was built](../../../experiments/reread-staged) in the checkpoint, outside a block's time, and passes the test. It was not kept: it adds half to a migration's disk traffic, unpaced, and delays the checkpoints that free old files. On a slow disk that could overrun budgets or fill it, which was not measured. It guards only the few blocks between staging and checkpoint. The expected failure stays for those flips.
