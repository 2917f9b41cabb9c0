# A witness that boots an older image costs its validator the mark

**Found by** a model that tested [the fix of a fork](superseded-process-refills-witness.md). 0.7.0 does not have it.

A witness boots a disk image from before its validator's last restart. It refuses the only running process, which logs that the validator runs twice, and starts over with no mark. It rejoins unaided if the others run. With f off, the chain waits for `node vouch`.

**Cause.** The witness cannot tell an earlier writer from a later one.

**Verdict.** [The wait cannot go without the fork coming back](../../decisions/what-no-node-can-tell.md#a-witness-comes-back-empty). It now follows every reboot of a witness, and the log gives the true reason.

**Wrong guess.** That a writer could name its predecessors. A replaced process can do that too.

**Test.** `running_validators_notice_that_witnesses_rebooted_even_on_a_stalled_chain`.
