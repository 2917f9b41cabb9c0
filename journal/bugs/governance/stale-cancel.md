# A late operator's cancellation spoiled the next one

Found by a model that wrote none of the code. The fourth operator's command left a motion open. Two operators joined it for the next upgrade, which
was enacted although all four had cancelled it.

**Cause.** Drafting joined any open motion with an equal action, and a cancellation's target depended on its sequence number.

**Fix.** Protocol 3 has a motion that names the decision which it withdraws, and its approvals count only while that change is pending. The command
drafts nothing while nothing is pending, and joins only a motion for the same target. If a later change has ended, it may be a late repeat, so it asks
for `--change`. A pause, resume or pace from before the migration's authorization is not joined either.

**Under protocol 2.** The command does the same with the old motion. It [joins one that 0.5.0 drafted](mixed-cancel-never-adds-up.md) too.

**Test.** `test_cancellations_reach_their_own_target_and_a_repeat_no_other` and
`test_operators_who_each_give_a_relative_height_join_and_the_late_one_starts_nothing` in `tests/test_motions.py`, under both protocols.

**Cost.** Cancelling two changes in a row needs `--change` for the second.
