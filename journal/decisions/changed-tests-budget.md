# Tests that changed with the fixes of the budget and the pool

| Test | Change | Why it is as strict |
|---|---|---|
| `a_leader_stops_for_good_once_it_was_out_of_time` | It expected 4,096 to 4,200 calls, and now the untimed ones and exactly ten more | 4,096 untimed calls were the bug. The count is now exact |
| `calls_see_earlier_writes_though_their_items_were_read_ahead` | A leader with no time takes the weight of 500 transfers, and not 4,096 calls | The same bug. Both cuts are still exact, and the three batches still run |
| The pace's model | Its leader runs 500 calls untimed, and not 4,096 | It follows the engine. No case changed |
| `test_a_payday_that_is_resent_to_every_node_runs_once_and_is_passed_by_others` | The payday has 9,999 calls, not 6,000, and the quiet call ends its array | See below |

The payday's test found [a real bug](../bugs/pool/large-calls-delay-other-members.md), and passed 20 runs of 20 with its old workload once that was fixed. But it was also wrong in itself.
It took blocks to hold 1,200 calls, and so the payday to last five. They hold up to 2,586, and some paydays ended in three. A call that was sent a block later, and ran within the promised two, would then fail it.
Now the call arrives with the payday, behind all of it, and the payday lasts four blocks or more. A pool that serves by arrival still fails the same assertion.
The test no longer catches a call that two leaders drop. Two new tests of the pool force that case every time.
