# A recovery gave a second mark to a backup from before a move (K16)

Found by a model, testing from outside on real processes.

- **How it showed.** The homes at the second site kept their marks, and a balance was spent twice.
- **Cause.** `witness.json`, on the restored disk, decided whether another witness could hold the mark.
- **Fix.** A recovery gives a mark only to a process that `node release` has told, by a receipt or `--last-witness-is-gone`.
- **Test.** `no_file_in_a_home_lets_a_recovery_give_a_mark_and_a_word_for_that_serves_one_run`.
- **Cost.** One command for each validator without a mark. Scripts that recover by hand need that step.
