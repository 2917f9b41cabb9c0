# A loss cannot be accepted if the lost blocks hold a change of roster (open)

Found by a model that wrote none of the code, on real processes, in three runs of three. Its control held.

**How it shows.** Every validator is restored with `--discard-newer` from before a change of roster. `recover draft --accept-loss` then exits with 4 for ever. Nothing is lost by that, and making the homes again gets past it.

**Cause, by reading.** The vote record is of a later term than the state, so the node has no voter, and never testifies.

**Not fixed yet.** To try: testify as a record that is not intact, and let a recovery that accepts a loss begin a term below the record's.

**Test.** `known_issue_a_loss_can_be_accepted_after_a_restore_to_before_a_change_of_roster`.
