# Homes at different blocks before a lost change of roster never got level

Found by a model that wrote none of the code, on real processes, in a check of [an earlier fix](loss-across-a-term.md).

**How it shows.** Two validators are restored to before a change of roster, and two are made again or restored to an older block. `recover draft --accept-loss` says for ever that too few hold the last final block. Nothing is lost, and restoring one snapshot into a quorum gets past it.

**Cause.** They know that the epoch has ended, so they take only blocks that lead to its last one, whose headers nobody holds. That rule keeps out blocks that former validators could seal.

**Fix.** The draft counts such validators, and `apply` goes to them first. The operators' signatures on the recovery's last block stand in for the handover, so each fetches the blocks or the state that lead there, and then takes the recovery.

**Test.** `homes_that_are_put_back_to_different_blocks_before_a_lost_change_get_level`, with and without pruning.

**Open.** A home with no state at all, as `node join` makes it, cannot testify, so no draft can name it. A snapshot must be restored into it. `known_issue_homes_with_no_state_get_level_before_a_lost_change` shows it.

A founder that is made again by `ceremony join` can end there too. A model that wrote none of the code saw it in 3 of 6 runs on real processes. Its restored peers lack block 1, so it drops its genesis state to fetch theirs, learns of the later epoch a moment later, and then refuses every offer.
`recover draft` exits 4 with "The node is catching up", which names neither the node nor the cure. With a snapshot restored into it, none of 6 runs failed. Nothing is lost.

With homes at different snapshots, the first `recover apply` exited 4 in 3 of 3 runs. They got level in about 30 s, and it waits for 20. The second worked.
