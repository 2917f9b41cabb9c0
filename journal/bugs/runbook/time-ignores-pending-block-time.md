# `upgrade run --at` ignored a pending block time

**Found** by a model, testing 0.9.0 from outside (`upgrade-at-ignores-pending-block-time`). The new code ran 84 s before a time that was 150 s ahead.

**Cause.** Four places turned heights into times, and only the dashboard's counted through a pending change.

**Fix.** All use `Timetable`. Counting is not enough for `--at`, though: a pending change may still lapse or be cancelled, and the rehearsal has not run under it. So the draft refuses while one is pending before H. If the block time changes while the operators sign, the command stops and submits nothing more.

**Tests.** `heights_and_times_are_counted_through_a_pending_change` and `test_no_time_is_chosen_across_a_change_of_the_block_time`.

**Cost.** An upgrade cannot be drafted with this command until such a change has landed.
