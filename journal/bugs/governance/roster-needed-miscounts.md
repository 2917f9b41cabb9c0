# A change of roster showed the wrong number of validators as needed

Found by a model that wrote none of the code. It was found by reading: `ready` could reach `needed` for a change that then lapsed.

**Cause.** It showed a quorum of old and new validators together. The rule is a quorum of each set, and every newcomer.

**Fix.** `needed` is those who are ready plus the fewest further reports that would lock the change in.

**Under protocol 2.** The same, since no rule is involved.

**Test.** `a_change_of_roster_counts_only_those_who_confirm_shortly_before_it_locks_in` in `engine/tests/engine/brakes.rs`.

**Cost.** `needed` can rise as reports come in.
