# A refusal showed that a closed setting exists (K81)

A model found it by reading. No released module has such settings.

**Cause.** A member's query was stopped at a closed setting, but went on where there was none.

**Fix.** Where any setting is closed to a member, it may learn of a missing one only under a key with its own id. Refusing every missing setting lost, since members ask whether a currency exists.

**Test.** `no_refusal_shows_which_closed_settings_exist`.

**Cost.** A member's query for a missing setting reads all settings up to the first closed one. The member can still tell that the module keeps some closed setting, but not which or whose.
