# In a smaller roster, one slow clock made a validator discard its vote record

Found by reading, and then shown in the simulation. It is a hole in [an earlier fix](old-blocks-discard-records.md).

- **How it showed.** Seven founders had become four. Consensus kept failing on three, and the fourth brought them old blocks. The one whose clock was an hour slow took those for new, and discarded its record on a stalled chain.
- **Cause.** Until a node has joined a term, its clock counted the founders. Four readings were no quorum of seven, so it went by its own.
- **Fix.** That check counts the validators of the node's next block.
- **Test.** `a_slow_clock_makes_no_failing_validator_of_a_smaller_roster_discard_its_vote_record`.
- **Cost.** None is known.
