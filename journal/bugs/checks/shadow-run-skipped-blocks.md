# Validators skipped most blocks of the shadow run, and a wrong rule went live with "Go" (L52)

**Found** by a model, testing 0.9.0 from outside (`all-validators-skip-shadow-blocks`). Under the standard traffic all four validators skipped 8 to 35 blocks, and none compared the call that showed the wrong rule.

**Cause.** The shadow run had an eighth of the time during the full trial, and a node dropped every block that was over three behind. Neither readiness nor the verdict read what was dropped. A node also began to keep states only after the short check, and only at the heights that its loop happened to see.

**Fix.** [No block and no call of a rare kind is left out, and a validator is ready only once it has caught up](../../decisions/every-call-is-compared.md). The verdict is a caution unless enough validators to stop the upgrade have compared every call.

**Twins.** A member's share of work was for all its calls, so heavy transfers hid a call of another kind. It is now for each kind. In a fold, every call on an account of over 1,024 entries was left out. A rare kind may now use 16 times that, and the rest reach the verdict.

**Wrong guess.** I meant a validator that falls behind to withdraw its report, and to report again later. The chain takes no "ready" after an objection, so it objects only in the last three blocks before the lock height.

**A bug of the first fix.** It demanded every call, so a sound fold lapsed on busy two-core validators. A late block's common kinds are now sampled, and made up for in idle time.

**Tests.** `a_late_block_has_its_rare_calls_compared_at_once_and_the_rest_in_idle_time`, `slow_validators_compare_every_block_while_their_full_trial_runs`, `a_validator_that_is_behind_is_not_ready_and_takes_its_word_back_before_the_lock_height`, `a_members_heavy_calls_hide_no_call_of_another_kind`, `it_is_a_go_only_if_enough_validators_to_stop_it_have_compared_every_call`.

**Cost.** See the decision. The stored log and the message of coverage have eight more bytes. This release reads those of 0.9.0.
