# `node release` on a home left behind erased its successor's mark

- **Found by** a model, on real processes. Two validators moved and kept their remote witnesses. A release on both old homes stopped the chain.
- **Cause.** At a remote witness, the command erased whatever was there, and reported success even if that was nothing.
- **Fix.** It refuses a mark with a vote that its home lacks, and fails unless it erases one. It also takes back a word that waits for the home's next start, which would have made a new mark.
- **Tests.** `test_a_home_that_was_left_behind_cannot_release_its_successors_mark`, `a_release_at_a_remote_witness_fails_unless_it_erases_a_mark` and `a_release_takes_back_a_word_that_waits`.
