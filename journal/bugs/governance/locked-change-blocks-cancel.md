# A locked-in change kept an older upgrade from being cancelled

Found by a model that wrote none of the code. The cancellation was refused for the roster's lock height, and the upgrade was enacted.

**Cause.** It took the latest pending change, even one past its lock height.

**Fix.** Protocol 3 has a motion that names the decision which it withdraws, and its approvals count only while that change is pending. The command
passes over a locked-in change to reach an upgrade, and `--change` picks any.

**Under protocol 2.** The command gives the old motion a sequence number from before the later change, which hides that change from it. This fails,
with exit 3, if another cancellation was decided since that number.

**Test.** `an_upgrade_is_cancelled_at_its_lock_height_behind_a_change_that_is_locked_in` in `engine/tests/engine/brakes.rs`, and `--change` in
`tests/test_motions.py`.

**Cost.** Someone who is too late for the change of roster drafts the upgrade's cancellation. The command shows which it is before signing.
