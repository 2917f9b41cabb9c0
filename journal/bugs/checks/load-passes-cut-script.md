# `load` passed a script that `--duration` had cut short

**Found by** a model that wrote none of the code, on real processes.

**How it showed.** It played 10 of 100 lines, and exited with 0 and no note.

**Cause.** The end of the duration looked like the end of the script.

**Fix.** Each line's time is known beforehand, so it refuses to start.

**Test.** `a_script_that_is_stopped_fails_and_keys_of_no_member_are_refused`.
