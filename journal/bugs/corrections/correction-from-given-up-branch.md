# A correction's file from a given-up branch passed the check of the hold

A model that wrote none of the code suspected it, by reading. It was then shown on real processes.

- **How it showed.** The operators held all calls, prepared a correction, and accepted the loss of those blocks. They held all calls again, and `correction propose` took the old file, though calls could have run in between.
- **Cause.** The file named its snapshot by a height and a number of decisions. Both are used again after a loss.
- **Fix.** It names the snapshot's block, and its last decision by motion and height. A chain without that decision refuses the file. Decisions stay in the state, so no pruned block is needed.
- **Test.** `a_file_from_blocks_that_were_given_up_does_not_pass_under_another_hold`, in `offline/src/correct/tests/history.rs`.
- **Cost.** None. No release has written the fields that changed.
