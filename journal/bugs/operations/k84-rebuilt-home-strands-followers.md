# A rebuilt home's new token stranded its followers

**Found by** a model that followed the manual.

**Cause.** Each home made its own token, and the backup held only the keys.

**Fix.** `ceremony card` makes the token beside the keys, and both ways of joining copy it into the home.

**Test.** `test_a_rebuilt_home_takes_the_token_that_its_followers_have`.

**Cost.** An existing validator's operator must copy the token into the backup once.

**Rejected.** A token that is derived from the validator's key needs no such step, but a rebuild would bring it back after it had leaked and been changed.
