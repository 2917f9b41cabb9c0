Kind: Wrong, Leak. Promises: GOV3 (every step is safe to repeat), GOV4 (the same drafting command approves one motion), KEY1. It takes operators who run a command again, or late. (open)

**Found** by a model, testing 0.7.0 from outside. It has no fix and no test yet.

Four operators each run `upgrade member-keys MEMBER K --key own`. The third decides it, and the fourth opens a second motion, with exit 0 and "not decided yet: 1 of 3". The member rotates to a new key and revokes K.
Two operators repeat the command. The second motion is decided: the revoked K pays from the member's account, and the member's own key is refused.
CONTROL=1 leaves out the repeat, and holds.

Cause (read): `standing` in crates/tools/client/src/governance/drafting.rs gives `Action::MemberKeys(_) => false`, and `plan` runs `check_repeat` only for `Action::Call`.
Fix to try: report the earlier decision as done while the keys are those that it set, and otherwise refuse without `--again-after`.
Broke in 1 of 1 runs.
