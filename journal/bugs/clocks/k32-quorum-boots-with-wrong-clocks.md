# A quorum that booted with wrong clocks set off scheduled calls (K32)

**Fixed** by [the time travelling with the mark](../../decisions/time-travels-with-the-mark.md). The test is `a_quorum_that_boots_with_wrong_clocks_sets_nothing_off`, and the doubt about leaps is gone. The rest describes 0.8.0.

**Found by** a model, testing 0.7.0. If three of four validators boot an hour ahead, timestamps follow them, holds expire and fees are taken.

**Cause.** To machines that have all booted, an outage of an hour looks exactly like clocks that are an hour fast.

**Fix.** A leader starts no scheduled call after a leap of over 15 minutes, unless its own clock ran through the leap or its operator has run `node accept-clock`. The doubt is on disk before the leap is made, so no restart ends it. Blocks that a state sync skips account for their own time. No block's validity changes, so every protocol gets this.

**Tests.** `no_scheduled_call_follows_clocks_that_booted_wrong_however_often_they_restart`, and three beside it. On real processes, once each, the hold was gone before the fix, and could be captured after it.

**Cost.** After a power cut of over 15 minutes, scheduled calls wait for one operator, and each rebooted validator shows a notice until its own operator acts. By reading, so does a rebooted one that is restarted again during a long state sync.

**What remains.** Members' calls read the wrong time meanwhile, so a capture can fail as expired, and a `marrow-jobs` cut-off can come early. Clocks that are under 15 minutes fast are believed, and so is [a leap that a validator's new home has not seen](new-disk-believes-a-leap.md), if its own clock is wrong too. `a_quorum_that_boots_with_wrong_clocks_sets_nothing_off` shows the first.

**Not chosen.** Holding the timestamps themselves back would misdate every payment after each real outage, which is the commoner case. No rule is right in both.
