# Under protocol 2 a healthy change of roster showed as failing

Found by a model that wrote none of the code, on real processes. [An earlier fix](../membership/old-newcomers.md) had caused it, so no release has it.

**How it showed.** `status` advised to cancel the change until its last 20 blocks, since a newcomer had connected late, or a validator had once had leave to stop.

**Cause.** Such an obstacle was reported at once, and only a "ready" clears it. Under protocol 2 that waits for the last 20 blocks.

**Fix.** An obstacle that may pass waits as long as the "ready" does.

**Test.** `under_protocol_2_leave_long_before_a_change_of_roster_is_not_held_against_it`.

**Cost.** Under protocol 2, a newcomer that really lacks the protocol is named only in those 20 blocks.
