# Two recoveries from the same backups signed alike

Found by a model that wrote none of the code, on real processes.

- **How it showed.** The same backups were restored and recovered twice, with `--accept-loss`. A home left from the first time then reverted confirmed payments on all validators. A feed's cursor from the first time was accepted too.
- **Cause.** Both recoveries had one hash, so their terms could not be told apart.
- **Fix.** A recovery has an *occasion*: the hash of the names of the processes that testified, and the terms that it may follow. Operators who draft from the same processes still get one hash.
- **Twins.** A second recovery of the first time followed the second time's first, since only its number was checked. Machines that remembered the first time's votes held their validators back until those views.
- **Tests.** `the_same_backups_recovered_twice_give_two_branches`, `only_the_same_processes_draft_the_same_recovery`, and the seeded test of [the given-up epoch](given-up-epoch.md).
- **Cost.** A new format, which 0.5.0 cannot read. A validator that took a draft follows a later one only if that heard it, or [once the others have gone on](../../decisions/a-recovery-is-a-proposal.md).
