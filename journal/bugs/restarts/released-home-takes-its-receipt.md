# A released home took its own receipt

**Found** by restoring an assertion that a reviewing model had missed in the witness's tests. No release had the bug.

**Cause.** The fix for words dropped the check. A copy of a released home may have taken the mark elsewhere, so the receipt proves nothing.

**Fix.** `node release --receipt` refuses such a home again.

**Test.** `no_file_in_a_home_lets_a_recovery_give_a_mark_and_a_word_for_that_serves_one_run`, which failed without the fix.
