# A harmless correction stopped members' feeds after the next layout

A model found it, testing from outside.

**Cause.** The feed read the correction's headers with the latest module, which found no owner in them.

**Fix.** It reads them with the module of their block.

**Test.** `a_correction_that_kept_every_owner_stops_nobody_under_a_later_layout`.
