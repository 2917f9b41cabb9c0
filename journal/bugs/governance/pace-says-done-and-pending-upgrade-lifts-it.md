# A repeated `upgrade pace` signed nothing, and a pending upgrade lifted the ceiling

**Found** by a model, on real processes, in two runs of two. The command printed the old decision and exited with 0.

**Cause.** It compared its ceiling only with the one in force. A new decision also rewrites the pending upgrade's.

**Fix.** A ceiling stands only if no pending upgrade would replace it. The twin was a repeated `upgrade propose`, which reported a ceiling that `upgrade pace` had replaced. That now fails and says so.
The other actions were read too: none changes a pending change, so deciding one again would change nothing.

**Test.** `test_a_repeat_is_not_decided_already_once_a_later_ceiling_binds`.

**Cost.** An operator who comes late to such an upgrade gets exit 1, though it goes ahead.
