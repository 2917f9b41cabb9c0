# A chain that has been replaced gives no statements, feed or outcomes (open)

**Found by** a model that founded a new chain on real processes, as the manual says. Every command that asked the old follower exited with 4. Only a block's raw results answered, marked `stale`.

**Cause.** The old chain makes no more blocks, so its nodes are stale for ever. Nothing tells them that it has ended.

**Considered.** A stale node could answer for heights that it holds. But it looks just like one on a branch that a recovery gave up, whose statements would be wrong. It needs the operators' word for where the chain ended, and clients need to treat that end as an expiry. Neither was built.

**Test.** `test_known_issue_a_follower_of_a_chain_that_has_ended_gives_its_statements`.
