# A restarted validator counted too few remote witnesses (K43)

- **Found by** a model in an operator's trial. `node ready` on a rebuilt validator counted 2 remote witnesses where there were 3.
- **Cause.** A validator learnt of a peer's witness only in a roll call, and stopped calling once it voted.
- **Fix.** It also calls each voting peer that has not answered it yet, if it knows of any remote witness.
- **Test.** `a_validator_counts_the_remote_witness_of_a_peer_that_connects_late`.
- **A first form** called them in any case. That moved the simulator's events, and seed 24 of `way_back` then overran its budget: a validator that had just restarted ran four steps that it had not staged. That is a fault of staging, which the condition avoids meeting and does not fix.
- **Wrong guess.** That the roll call drops replies that come after a quorum's.

The line still says that the chain "may need" its operators, since a peer that has been off all along may have a remote witness.
