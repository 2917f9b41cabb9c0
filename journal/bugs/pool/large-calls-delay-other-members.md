# One member's flood delayed the others

**Found by** a model, testing 0.7.0 from outside. Beside 30,000 holds with 16 KiB memos, 111 of 196 payments of other members waited for over two blocks.

It also made `test_a_payday_that_is_resent_to_every_node_runs_once_and_is_passed_by_others` fail now and then: in 2 of 12 traced runs. The quiet member's call had got 202, but was sent behind the payday, so two leaders on 0.6.0 in a row had no room for it.
With the first two fixes below, the same traced test passed 20 runs of 20, and the call never waited for over two blocks.

| Cause | Fix | Test |
|---|---|---|
| A node forwarded by arrival, and a flood used up the window for queued calls | Each member's allowance goes first, also past the window | `a_call_that_comes_behind_anothers_flood_is_sent_at_once_and_ahead_of_it` |
| A leader's room for copies went by arrival | It keeps room for each member's allowance, within the same 256 MiB | `a_leader_that_one_member_has_filled_still_takes_anothers_call_from_the_same_peer` |
| The pace counted a long call as one, so after a block of them it took few transfers | It counts by size, as the pool does | `a_long_call_counts_as_several_so_that_it_does_not_make_common_ones_seem_dear` checks the count, but not the pace's use of it |

**A wrong first try.** Any call within the allowance went past the window. It could then overtake its own member's earlier calls, and an array ran out of order in an existing test.

**Cost.** A few more lookups for each call that is pooled or forwarded.

**Not done.** A coming leader still receives and checks copies while it runs a block, and shares still go by size, not weight (K139).
