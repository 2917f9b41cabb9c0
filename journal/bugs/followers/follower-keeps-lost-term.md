# A follower keeps the term of a recovery that was lost (open)

Found by the simulation, in seed 463 of the disasters.

**How it showed.** Every validator was restored to before a recovery, and operators signed another with the same number. A follower that held no lost block then called every new seal false, and never served again. It did not halt, and named no remedy.

**Cause.** It had stored the first recovery's term before it had a block of it. It asks peers only for terms after its latest, so it never sees the other one. That was read in the code, and the test sets it up.

**Not fixed.** Making the follower's home again removes that term.

**Test.** `known_issue_a_follower_that_knows_only_the_term_of_a_lost_recovery_follows_the_next`.
