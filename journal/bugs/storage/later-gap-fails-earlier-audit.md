# A later gap made the audit of a sound upgrade fail

**Found by** a model that wrote none of the code, on real processes. The archive had the whole upgrade, then a gap, and then a change of validators. `verify --archive --until` called it false.

**Cause.** As in [a restore](archive-restore-fails-after-roster-change.md), it wanted every header back from the epoch's end.

**Tried.** If an archive was the only source and lacked one of those, the epoch's blocks counted by their seals. A model that read that change found that a former quorum's forgery before the gap would then pass, where 0.7.0 fails it. The forger could also end the archive before the change, but only by removing files, and the report would then show neither the true tip nor the true handovers. Users are promised that a handover, once seen, ends the trust in former keys.

**Fix.** The audit no longer calls the upgrade false. It refuses to run, and names the cause.

**Test.** `no_audit_rests_on_the_seals_of_validators_that_it_knows_to_have_left`.

**A stated limit.** That upgrade cannot be audited from the whole archive. A copy without the files of blocks after the gap can, if nobody has gathered the former keys. The last test of `verify/tests/gaps.rs` shows both.
