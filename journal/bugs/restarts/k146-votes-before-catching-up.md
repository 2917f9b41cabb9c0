# A restored validator voted before it had the latest blocks (K146)

- **Found by** seed 5000741 of `disasters` at ce8c239c. Three validators were restored and one was emptied. That seed passes now. Seed 9100252, with remote witnesses and only `images` and `lost-homes`, failed in the same way without the fix, and its log shows the cause.
- **Cause.** Once everybody had answered a roll call, the node took their tip as the height to reach, although none of them held the last blocks. When a later answer brought those, it already counted as caught up.
- **Fix.** It signs only once it has the tip that an informed quorum showed.
- **Test.** `restored_validators_that_a_late_answer_informs_fetch_its_blocks_before_they_vote`. It fails when the cause is [planted](../../../experiments/planted-bugs) again, as `early-vote`. Four earlier forms did not: the late answer must bring certificates that reach the marks, and the blocks must take a while.
- **Wrong guess.** That the safety argument needed such a vote. It needs only votes for a block whose seal nobody in the quorum holds, and the checker excuses that one block.
