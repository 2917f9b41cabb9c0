# A restore erased blocks that the archive lacked

Found by a model that wrote none of the code, on 0.7.0. With the archive named by a flag or variable, `snapshot restore` erased a final payment that every other node then pruned. `--discard-newer` did so with any setting.

**Cause.** The command read only `config.toml`, and the option skipped the guard. A history that was set aside counted as empty (K64).

**Fix.** A follower notes its archive in `history/archived`, and the command goes by that. It mends damaged data first, and archives every sealed block that the snapshot's chain has not given up. An outage refuses the restore. If damage prevents archiving, `--discard-newer` keeps the files in `history/until-HEIGHT`.

Keeping the old blocks as an earlier run would need no note, but would serve an abandoned branch's headers.

**Test.** `test_a_restore_first_fills_the_archive_that_only_a_flag_named` and `a_restore_archives_a_history_that_was_set_aside`.

**Cost.** The command needs the bucket's credentials. A home that last ran 0.7.0 has no note yet. Blocks after the last seal fit no file, and come from upstream later.
