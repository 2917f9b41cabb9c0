# The 26 tests that 0.7.0 weakened

The numbers are those of the review that found them.

| # | Test | State |
|---|---|---|
| 2 | The run with every feature | It also runs with its drawn costs, under every checker but `budget`. One [step that cannot be staged](../bugs/budget/step-that-cannot-be-staged.md) takes its block to 334 ms of 333 on some builds, so that check is `known_issue_a_very_dear_step_that_deletes_an_index_fits_the_budget` |
| 3 | The simulator's excuses | A wrong clock, held-back blocks, congestion and a silent witness excuse no lost time, and only a halt for damage earns a download. **An overload still does,** since a machine whose every blocking call takes up to a block time falls behind. That is a stalled machine: one durable commit can then take three budgets. `a_machine_whose_disk_stalls_falls_behind_only_while_that_lasts` shows that it loses time and nothing else |
| 6 | No refusals in a migration with no fault | A simulated test demands it. `test_room.py` still asks again, since a slow machine meets [a known issue](../bugs/budget/slower-validator-overruns.md) |
| 14 | The balancer | Restored: six saves and six audits, and `status` goes through it |
| 15 | A thousand peers | Restored: the search for a state has 100 ms again, apart from the wait for later terms |
| 17 | Further seeds until an event occurs | Restored: the seeds are fixed. Four scenarios force the kinds of return. The other events are still left to the seeds, and the rarest that was counted occurred five times |
| 18 | The `pace` checker | Each block with no step needs a cause. **The seeds still judge eight blocks together:** with a floor for short stretches, 7 of the first 13 failed. `known_issue_each_single_block_of_a_migration_keeps_the_least_pace` judges each block, and fails with no fault. The slowing of 6 under a ceiling fails a few seeds, and is `known_issue_a_liar_leaves_a_migration_under_a_ceiling_the_least_pace` |
| 19 | Lapsed upgrades | [Fixed in the command](../bugs/checks/k162-devnet-upgrade-lapses.md), which now proposes again itself. The tests' loops are gone |
| 20 | `Discard` | Restored in the simulator: it earns no time for a download, and a real loss of data earns at most 32 round trips. `load` knows no rate for its links, and allows a minute, and a second for each MiB of the largest state: `load_does_not_excuse_a_download_that_never_ends` |
| 21 | `load` without `--faults` | Restored: it excuses no wait, and judges falling behind. `without_a_list_it_takes_trouble_that_clients_saw_to_excuse_a_wait` became `without_a_list_nothing_excuses_a_wait` |
| 22 | A garbling inverse | Restored, with a module whose two mistakes cancel |
| 23 | Validators without a seat | Restored: they have the deadline of all others |
| 24 | Staging's order, and void payments | Two of the engine's tests and three of recoveries also run under today's rules. Since protocol 4 a giant's steps are the first, so none is owed before them. Today no payment becomes void in the pool. The chunk's allowance is not tested under protocol 4: the test's ledger is used up first |
| 25 | The registers' histories, and `disasters` | Restored: 24 seeds, 24 blocks, and the usual length of a storm |

Rows 1, 4, 5, 7 to 9 and 16 are in [the budget's list](changed-tests-budget.md), 10 to 12 and 26 in [that of forks](changed-tests-forks.md), and 13 in [that of books](changed-tests-books.md). [Another list](weakened-ci.md) has more on row 13, and the changes to CI. Rows 7 to 9 were taken further [for 0.8.0](changed-tests-for-0.8.0-judges.md).

## Other changes

| Test | Change |
|---|---|
| The simulator's check of outdated states (K154) | It allows twice `stale_after` and a second. That is 31 s as before, and more only if blocks take over 3 s |
| Two with a follower | [They wait for it](../bugs/checks/tests-that-assumed-a-fast-follower.md) |
