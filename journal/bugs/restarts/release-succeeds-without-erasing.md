# `node release` succeeded in the wrong memory folder

Found by a model, testing from outside on real processes.

- **How it showed.** It printed a receipt, and the released homes later forked the chain.
- **Cause.** It ignored whether it had found a mark.
- **Fix.** It fails unless it erases a mark with at least the home's join number.
- **Test.** `a_release_fails_unless_it_erases_the_homes_own_mark`.
- **Cost.** After a reboot there is nothing to release, so the next home needs `--last-witness-is-gone`.
