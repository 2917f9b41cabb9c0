# An archive served blocks that a recovery had given up

Found by two models that wrote none of the code, apart from each other. An archive follower held blocks that `--accept-loss` gave up, halted, and was restored as the manual says. Its feed then showed a given-up call
under a real payment's id and outcome, and Python's `settle` called a paid transfer `Expired`. Another chain's `archive/` folder was served too.

**Cause.** Archives outlive a restore, and reads fell back on them unchecked. A header, a body and receipts could each come from another history.

**Fix.** An archive is served only if the node holds its last block, or its last seal holds under the known terms and no recovery ends in the blocks after that. It is judged at each start, restore, sync and new term.
An archived body or receipts must fit the header. Cutting the archive at the recovery lost: it would erase what may be the only record of the lost payments.

**Tests.** `blocks_that_a_recovery_gave_up_are_not_served_and_the_migration_is_archived_anew` and `an_archive_of_another_chain_is_not_served`, in `crates/node/chain/tests/chain/archive.rs`.

**Cost.** The true blocks of such an archive are not served either. Each archived read is hashed.

**Not covered.** If one term seals two histories, which takes more than f faults, a restore far past the archive's end cannot tell them apart. The manual founds a new chain after a fork.
