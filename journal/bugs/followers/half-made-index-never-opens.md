# A power cut at the first start left a follower without statements

A model found it, testing 0.7.0 from outside.

**Cause.** fjall writes its first journal before its `version` file, and cannot open a folder that has only the first.

**Fix.** Such a folder is moved aside, as [a damaged one](flipped-bit-kills-statements.md) is.

**Test.** `a_damaged_or_half_made_index_is_right_or_refuses_and_mends_itself`.
