# A follower could not stop a word for a backup from before a recovery

Found by a model, testing from outside on real processes.

- **How it showed.** The backups replaced a final payment beside a running follower.
- **Cause.** They could not check a seal of the recovery's term, and were shown only the ends of the last eight epochs.
- **Fix.** A peer that cannot check a seal is shown it with the signed recoveries that lead to it, and so on back through every epoch.
- **Test.** `no_word_for_an_image_from_before_a_recovery_counts_beside_a_follower_or_after_it_has_gone`.
- **Cost.** A new request, which 0.7.0 refuses. Recoveries of over 12 KiB cannot be shown.

The script was run as a copy whose recovery first runs `node release --last-witness-is-gone`.
