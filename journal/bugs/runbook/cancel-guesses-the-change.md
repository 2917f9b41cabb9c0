# A bare `upgrade cancel` withdrew another change

**Found** by a model, testing 0.9.0 from outside (`cancel-withdraws-the-raise-instead`). With an upgrade pending, the chain scheduled its raise. The command that the drill advised exited with 0, withdrew the raise, and let the upgrade go live.

**Cause.** Without `--change`, the command took the latest change that could be cancelled.

**Fix.** It now takes a change only if operators decided it, and no other change has been pending at any time since that decision. Otherwise it asks for `--change`. Every advice names `--change upgrade`.

**Wrong guess.** "Refuse while two can be cancelled" is too little. An operator who comes late, after the upgrade was cancelled, has lapsed or is locked in, would still sign away the other change.

**Test.** `test_a_cancellation_that_names_no_kind_never_takes_a_later_change_for_the_upgrade`.

**Cost.** A script that cancels one of two changes by their order must name the kind.
