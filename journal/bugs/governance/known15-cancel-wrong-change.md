# A cancellation withdrew the wrong change

Found by a model that wrote none of the code. It was signed for an upgrade that then lapsed, and withdrew an older change of roster.

**Cause.** The motion named no target, and took the latest change that was pending when it was decided.

**Fix.** Protocol 3 has a motion that names the decision which it withdraws, and its approvals count only while that change is pending. The old motion
stays valid only where it leaves no doubt: no later change was authorized, or it expires at its target's lock height.

**Under protocol 2.** The command lets the motion expire at its target's lock height. Until then only another cancellation can end the target, and
that voids the motion. Pools and leaders refuse a doubtful one.

**Test.** `a_cancellation_never_withdraws_another_change_than_its_own` in `engine/tests/engine/brakes.rs`.

**Cost.** A cancellation ignores `--valid-for`.
