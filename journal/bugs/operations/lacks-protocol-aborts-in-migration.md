# In a migration, a node that lacked the next protocol aborted

Found by a model that wrote none of the code. Validators and a follower died one block before the height, and again at each restart, in place of
halting with a reason.

**Cause.** The stager started the next block on a copy, which expected a check that only drafts made.

**Fix.** `System::enact` gives `Unsupported`, so no caller can forget. The stager rests on it.

**Under protocol 2.** The same, since no rule is involved.

**Test.** `the_stager_rests_before_a_protocol_that_it_lacks` in `engine/tests/engine/brakes.rs`.

**Cost.** None.

The script that found it named a made-up protocol 3. It was rerun with version 4 and `leave_behind`, since 3 exists and validators refuse the motion
otherwise.
