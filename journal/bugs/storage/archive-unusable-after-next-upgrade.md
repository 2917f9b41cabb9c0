# An archive could not be audited after the next upgrade

Found by a model that wrote none of the code, on 0.5.0.

**How it showed.** `verify` on an archive's snapshot passed until any later change of code, and from then on exited with 1 at the first pruned block.

**Cause.** It always needed every block up to the last upgrade in any header.

**Fix.** A snapshot of H-1 asks about that migration. If that has finished, the audit may end at a pruned block: it lowers `checked_height`, and names the later upgrades as unchecked. Any other snapshot asks about every upgrade since, and gets an error that names the `--until` that would work.

**Test.** `an_archive_is_enough_once_the_migration_has_been_pruned` in `crates/tools/offline/src/verify/tests.rs`.

**Cost.** None.
