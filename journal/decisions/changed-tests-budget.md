# Tests that changed with the fixes of the budget and the pool

| Test | Change | Why it is as strict |
|---|---|---|
| `a_leader_stops_for_good_once_it_was_out_of_time` | It expected 4,096 to 4,200 calls, and now the untimed ones and exactly ten more | 4,096 untimed calls were the bug. The count is now exact |
| `calls_see_earlier_writes_though_their_items_were_read_ahead` | A leader with no time takes the weight of 500 transfers, and not 4,096 calls | The same bug. Both cuts are still exact, and the three batches still run |
| The pace's model | Its leader runs 500 calls untimed, and not 4,096 | It follows the engine. No case changed |
| `a_validator_whose_disk_fails_for_two_block_times_keeps_its_budget` | It was a known issue | It also demands that no block waits for staging |
| `a_leader_does_not_read_the_entries_of_all_its_candidates`, `a_validator_that_restarts_after_its_report_keeps_its_budget_and_catches_up` | They share their setup with new tests | Workloads and assertions are the same |
