# A validator on a new disk believed a leap of the timestamps

**Fixed** by [the time travelling with the mark](../../decisions/time-travels-with-the-mark.md). No leap is made, so a new disk has none to believe: `a_validator_on_a_new_disk_believes_no_leap_that_its_wall_clock_shares`. The rest describes 0.8.0.

**Found by** a model, by reading, and by another on real processes. Three validators booted ten years ahead, and rightly started no scheduled calls. The fourth came back on a new disk with a right clock, and released a hold early.

**Cause.** A validator doubts only the leaps that it sees. A fetched state shows none, so its timestamp was trusted, and the new steady clock went by the quorum.

**Fix.** A time is also in doubt while it is a leap ahead of the wall clock, unless this process has a clock that it is sure of. Nothing is stored for that, so a corrected wall clock ends the doubt.

**Test.** `a_validator_on_a_new_disk_believes_no_leap_that_its_wall_clock_contradicts`, which fails without the fix.

**Cost.** A validator whose process starts with a wall clock that is over 15 minutes slow starts no scheduled calls until that is corrected. The other leaders run them.

**Still open.** If the new machine's clock is as wrong as the quorum's, everything that it has looks like an ordinary replacement of a disk: `a_validator_on_a_new_disk_believes_no_leap_that_its_wall_clock_shares`.
Two options were not built. If every new home doubted the time, scheduled calls would stop on a healthy chain once each disk had been replaced. Asking peers for their doubts needs a new message.
