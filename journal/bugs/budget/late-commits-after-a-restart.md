# A restarted validator could commit nothing for 5 s, while it voted

**Found by** seed 8000103 of `features`. The validator had caught up, and ran the next four blocks, but committed none for 5 s. It refused clients for 2.7 s of those. Its stager goes by the committed state, so the fifth block waited 778 ms.

**Cause.** Consensus starts from the last block that the node has fetched, and asks its peers for that block again. It delivers no later one meanwhile. The request timed out after 5 s. Why it got no answer was not traced.

**Fix.** The node has that block in its history. It already handed it to consensus, but only after two block times without progress. Now it does so whenever the starting block moves, so no request matters. After a state sync the node lacks the block, and still has to ask.

**Test.** `a_restarted_validator_that_votes_commits_each_block_as_it_comes`, which needs no migration. The eleventh of its restarts showed the bug.

**A twin.** Seed 44 of that test failed under protocol 7. Consensus held block 6 and lacked its starting block 5, and the node asked only for the latest block that it held. The node now asks whether it holds the starting block itself.
