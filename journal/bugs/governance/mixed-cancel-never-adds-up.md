# Cancellations by two releases did not add up

Found by a model that wrote none of the code, before the release. Two operators cancelled with 0.5.0 and two with this release. Each command exited with 0, and the upgrade was enacted. So it went if the protocol changed between them.

**Cause.** [The fix of stale cancellations](stale-cancel.md) joined only a motion of the very form that it would draft: one that expires at the lock height, or under protocol 3 one that names its target.

**Fix.** The command joins any open cancellation that would withdraw its target and that nodes take. Both use `Motion::plainly_cancels`. That now also holds for a motion that was drafted right after its target's decision, whatever was authorized later.
0.5.0 also joins a leftover that is older than every pending change, and can cancel none. Pools refuse its approvals, so that command fails and no longer reports them as counted.

**Under protocol 2.** The same, except that a node of 0.5.0 takes the leftover's approvals. It would also let a joined motion withdraw an older change, once its target has lapsed.

**Test.** The two `test_operators_on_..._cancel_together` in `tests/test_motions.py`, and `a_cancellation_that_is_older_than_every_pending_change_takes_no_approval` in `engine/tests/engine/brakes.rs`.

**Cost.** None. A motion of 0.5.0 with other decisions before it and another change after its target is still not joined, since its signers may have meant that change.
