# Homes at different blocks before a lost change of roster never get level (open)

Found by a model that wrote none of the code, on real processes, in a check of [an earlier fix](loss-across-a-term.md).

**How it shows.** Two validators are restored to before a change of roster, and two are made again or restored to an older block. `recover draft --accept-loss` says for ever that too few hold the last final block. Nothing is lost, and restoring one snapshot into a quorum gets past it. The draft now says that.

**Cause.** They know that the epoch has ended, so they take only blocks that lead to its last one, whose headers nobody holds. That rule keeps out blocks that former validators could seal.

**Not fixed yet.** To try: let the operators' signatures on the recovery's last block stand in for the handover, so that a validator can fetch up to it.

**Test.** `known_issue_homes_that_are_put_back_to_different_blocks_before_a_lost_change_get_level`.
