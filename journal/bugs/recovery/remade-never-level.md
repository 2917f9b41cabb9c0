# Homes at different blocks before a lost change of roster never got level

Found by a model that wrote none of the code, on real processes, in a check of [an earlier fix](loss-across-a-term.md).

**How it shows.** Two validators are restored to before a change of roster, and two are made again or restored to an older block. `recover draft --accept-loss` says for ever that too few hold the last final block. Nothing is lost, and restoring one snapshot into a quorum gets past it.

**Cause.** They know that the epoch has ended, so they take only blocks that lead to its last one, whose headers nobody holds. That rule keeps out blocks that former validators could seal.

**Fix.** The draft counts such validators, and `apply` goes to them first. The operators' signatures on the recovery's last block stand in for the handover, so each fetches the blocks or the state that lead there, and then takes the recovery.

**Test.** `homes_that_are_put_back_to_different_blocks_before_a_lost_change_get_level`, with and without pruning.

## Homes with no state at all

Such a home, as `node join` makes it, could not testify, so no draft could name it, and a snapshot had to be restored into it.

**Fix.** If it knows that an epoch has ended, it testifies with no last block, and lists the epochs in which it has a seat. It is never intact. The recovery then names the state to fetch.

**Test.** `homes_with_no_state_get_level_before_a_lost_change`.

## A founder that was made again ended there too

A model that wrote none of the code saw it in 3 of 6 runs on real processes.

**Cause.** Its restored peers lack block 1, so it put its genesis state aside to fetch theirs. It learnt of the later epoch a moment later, and then refused every offer.

**Fix.** That state stays on disk until a download begins. A node that knows that its epoch has ended testifies from it, and the recovery then names the state to fetch.

**Test.** `founders_that_are_made_again_beside_pruned_homes_get_level_before_a_lost_change`.

## The first `apply` gave up too soon

With homes at different snapshots it exited 4, in 3 of 3 runs. A node waits 30 s before it believes that a block is pruned, and held the request for 20.

**Fix.** The command asks again, for two minutes in all.

**Test.** `test_homes_at_different_snapshots_before_a_lost_change_take_the_first_apply`, in `tests/test_disasters.py`.
