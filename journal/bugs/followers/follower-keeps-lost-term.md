# A node kept a term that was lost

Found by the simulation, in seeds 463 and 126 of the disasters.

**How it showed.** In 463 every validator was restored to before a recovery, and operators signed another with the same number. A follower that held no lost block then called every new seal false, and never served again.
In 126 the operators gave up a change of roster. Its newcomers had empty homes, but had learnt of their epoch, so they halted when they were added again.

**Cause.** A node stores a term before it has a block of it, and no evidence replaced a known term.

**Fix.** A node that sees no blocks compares its terms with its peers' from the first on. If enough show a live branch that has all its blocks, it takes their terms in place of those that its state has not reached.
It needs the same evidence that made it halt before: more than a third of the validators of its latest term, or all of a follower's upstream nodes.

**Limit.** A follower gives up only recoveries, and never an epoch. Its upstream nodes may all lie, and with a former epoch's keys they could forge a branch. A follower that knows of a lost epoch still halts, and says to make a new home.

**Tests.** `a_follower_that_knows_only_the_term_of_a_lost_recovery_follows_the_next` and `a_newcomer_that_knows_only_the_term_of_a_lost_change_joins_when_it_is_added_again`.
