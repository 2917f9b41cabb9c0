# A late repeat of `--height +N` signed a second motion, which revived a cancelled upgrade

Found by a model that wrote none of the code, on real processes.

- **How it showed.** Over N/2 blocks after the decision, two operators repeated `upgrade propose`, and each signed a new motion. After a cancellation, one more repeat authorized the module again.
- **Cause.** The pending change was compared with N blocks from now, and was missed once that had moved on. A cancellation is another subject, so the stray motion stayed open.
- **Fix.** N is also counted from the decision. If the same change is pending for any other height, the command refuses. A relative height joins no motion from before a cancellation of its kind, since 0.5.0's command still leaves such.
- **Twins.** `upgrade roster` and `upgrade protocol` share the code. A repeat with an exact height missed the pending change too, once 16 later decisions had pushed it off the list. Its decision is now fetched.
- **Tests.** `test_a_late_repeat_of_a_relative_height_signs_nothing` and `test_a_relative_height_joins_no_motion_from_before_a_cancellation`, in `tests/test_motions.py`.
- **Cost.** To collect approvals for another height before cancelling, give it without a plus.
