# `devnet recover` waited three minutes when every home was lost

**Found by** a model that wrote none of the code.

**Cause.** It made all homes again, started them, and waited for one to name a last block.

**Fix.** It refuses before it makes any, and says what can still be done.

**Test.** `a_recovery_with_every_home_lost_is_refused_before_anything_is_started`.
