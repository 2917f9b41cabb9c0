# A witness that boots an older image costs its validator the mark (open)

**Found by** a model that tested [the fix of a fork](superseded-process-refills-witness.md). 0.7.0 does not have it.

A witness boots a disk image from before its validator's last restart. It refuses the only running process, which logs that the validator runs twice, and starts over with no mark. It rejoins unaided if the others run. With f off, the chain waits for `node vouch`.

**Cause.** The witness cannot tell an earlier writer from a later one.

The fix stays, since the fork was worse. **To try:** a writer names its predecessors.

**Test.** `known_issue_the_only_process_refills_a_witness_that_boots_an_older_image`.
