# An interrupted `node vouch` left its word for the next home (K20)

Found by a model, testing from outside on real processes.

- **How it showed.** After Ctrl-C and a restore, backups voted although no command had succeeded.
- **Cause.** The command set a bare flag, and only its own exit cleared it.
- **Fix.** The word names the run that answers the home's API, as in [the case of a stopped node](word-passes-to-restored-backup.md). `vouch` and `release` also obey `STEPWISE_API`.
- **Test.** `a_word_that_its_process_did_not_use_passes_to_no_other`.
- **Cost.** The command needs the node's memory folder even if the witness is remote.
