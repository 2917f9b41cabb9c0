# A recovery gave a second mark to a cloned machine (K16)

Found by a model, testing from outside on real processes.

- **How it showed.** The first machines kept their marks, and a balance was spent twice.
- **Cause.** An equal fingerprint with an empty memory was taken for a reboot.
- **Fix.** [A recovery always asks.](recovery-from-backup-before-move-forks.md)
- **Test.** `no_file_in_a_home_lets_a_recovery_give_a_mark_and_a_word_for_that_serves_one_run`.
- **Cost.** The same command.

`node vouch` still uses the fingerprint as a reminder, and cannot tell a clone from a reboot. Its word includes that the home was not copied from another machine.
