# Tests that changed with cheap calls and the budget

A model that wrote none of these changes compared the names of all tests from 0835d353 to f323352a, read the diffs of existing tests, fixtures, checkers and judges, and held them against the authors' lists. It ran nothing.

A failing check may not be loosened, deleted, retried or renamed. Three decisions allow replacing tests of the old pace and pool, if each keeps its faults, seed and load: the budget holds on a stated minimum machine; a 202 means a reserved place before the call's expiry; the least pace holds over a migration. A wrong test may be replaced by one as strict, and unit tests of deleted code go with it.

**No seed changed, and no invariant of the simulator, the timekeeper or `load`'s judge was loosened. But the checks below are weaker than those rules allow,** and some former known issues pass only because their scenario changed.

## Weaker than the rules allow

1. **The simulator's payday.** `no_payment_of_a_payday_expires_beside_a_validator_at_half_speed` passes because a block now holds all 1,200 calls that are offered. By its cost model those take the slow validator 960 ms of 666, which the test does not judge. The fault moved from expiry to the budget. Only the model's twin is still a known issue.
2. **`a_restarted_leaders_full_blocks_hold_55_000_calls`** sets its limit to 55,000. Its absent machine at half speed would replay those over the budget, and nothing asserts on that.
3. **Steps that cannot be staged.** The model's cases demanded up to 31 of them in a block, and now demand 1 to 4. No mean over the migration took their place. Beside liars, staged steps fell from 55 to 10, and to 27 in the long run. The decision changed the least pace's span, not its size. The simulator's checker always allowed a sixth.
4. **Lagging finality.** Its case is deleted, although a leader still leaves its block empty at a lag of eight. No test was found that demands this.
5. **Blocks that hold less than nodes expect.** `nothing_accepted_expires_while_blocks_hold_less_...`, `..._when_many_flood_at_once` and six tests of floods lost that fault: nodes are now told the true size. One expected failure stands for them all.
6. **`a_flooding_member_leaves_room_for_others`.** The others had as many calls accepted as the flooder (89 and 90). They now need 160 beside its 383. More is accepted, but the equality is no longer checked.
7. **`any_runtime_gives_the_serial_result_whatever_its_hints`** spreads 32 cases over two protocols, with and without buckets. Its former setting gets about 8, where it had 24. It has since been given 96, which restores that.

**Three checks that passed are now expected failures.** Each keeps its scenario and bound, and the README lists it. They are regressions of the product, which the decisions do not cover:

- `a_block_fits_the_budget_after_damage_to_what_was_reported` takes 2,219 ms of 666. Its passing sibling no longer counts the wait.
- `nothing_accepted_expires_while_blocks_hold_a_fifth_of_their_limit` was `..._in_a_sudden_flood_that_no_node_can_measure`. Its passing replacement takes what is reserved.
- `a_long_overload_has_a_full_block_accepted_in_each` gets 1,661 of 1,860. Its passing sibling demands 55 blocks' worth, a bound that was chosen after the failure.

**Restored after this reading.** The last two of those had been replaced or lowered. `a_backlog_drains_beside_a_validator_at_half_speed` had passed with calls of half the cost, and `a_step_that_payments_have_lightened_...` with another call of the engine; both are known issues again. Three cases of liars demand their 4 steps again, an awaited sweep has a case again, and `any_staging_gives_the_headers_of_none` has 96 cases, so that old protocols lose none.

## Former known issues

| Verdict | Tests |
|---|---|
| Pass in the same scenario | `three_blocks_keep_their_pace_after_a_short_pause` (it judges the named limiter, not the steps), `a_validator_at_a_fifth_of_the_speed_serves_...`, `a_slow_validator_whose_disk_is_nearly_full_...`, `a_liar_leaves_a_migration_under_a_ceiling_...`, `a_validator_at_half_speed_keeps_its_budget_after_a_late_block`, `a_restored_validator_returns_...`, `a_restarted_validator_that_votes_...`, `a_validator_that_has_just_caught_up_...`, `test_a_starting_node_flushes_only_its_own_files`, K126, K139, K140, and `ten_blocks_of_a_burst_...`, which is merged with its sibling and keeps all assertions |
| The same, and a part stays open with a new expected failure | K142, `unsigned_demands_do_not_delay_a_query` |
| Pass with smaller blocks, as the minimum machine allows. The machines and the offered load are the same | In the simulator, a block held 6,000 standard transfers by weight. It now holds 249 calls in `full_blocks_fit_a_validator_at_under_a_third_...`, 416 in `a_validator_at_half_speed_replays_...` and 832 in `..._slows_down_for_a_moment`, of 1,200 offered. In the model: `full_blocks_fit_a_slow_validator_that_has_been_away_for_long`, and `..._hundreds_of_validators_reconnect` at 8,000 calls, the least that it accepted |
| Pass by a mean, as the least pace allows | `a_migration_keeps_half_the_pace_after_a_short_restart` |
| Pass because the script sets the limit to the number that it expects | `full_blocks_hold_55_000_calls_beside_an_absent_validator`, `full_blocks_hold_29_000_calls_beside_a_liar`. They still hold the budget |
| Weaker, as said above | The simulator's payday, and the restarted leader's 55,000 calls |

## The pace

| Where | Change | Verdict |
|---|---|---|
| The model | It keeps its machines and noise. A block holds what the slowest founding machine runs in half the budget, computed from the true costs. So do steps that cannot be staged. A block may take 384 steps, not 192 | Allowed. But cases about calls, new code and slow disks now assume honest weights, and check little but arithmetic. Only those about staged steps run the product's rules |
| Its cases | `minimum` is added where a machine slows by 1.5 to 2 times, and `limit` where a number of calls is demanded. Least calls and least `percent` are lower. Block H takes all 18,000 calls at 10 µs, not up to 15. A restarted leader's blocks hold 22,857, not 27,000 to 42,000. Absences are judged by `mean_steps` | Allowed |
| Deleted with their code | The cases of the probe, cold caches, growing blocks, blocks that have not carried the traffic, and blocks after a stall. `the_weight_kept_for_calls_...`, `until_a_block_shows_...`, `a_restarted_node_warms_...`, `steps_that_nobody_can_stage_...`, and the unit test of easing. The commands `restart-cold`, `stall` and `fold`, which two surviving tests used and no list named | Allowed: the first two only informed the deleted forecasts, and `fold` is now `enact` |
| `Work::overruns` | Counts every wait. The helper `catches_up` spells out the old condition | Stricter; the same |
| `check/pace.rs` | Over a migration, the last block counts again, and no block is asked for more than was left | As strict. The checker still excuses a halving for each block of lag, which the node no longer does |
| `a_validator_that_was_cut_off_costs_little_pace_...` | Five blocks more than a calm run, in place of full speed in each. Waits must now fit | Allowed |
| `..._abstains_and_leaves_a_sixteenth_of_the_pace` | 4 to 8 steps a block, not 22 to 35. A new test judges the same run over 30 blocks | Allowed, but see the least pace above |
| `after_a_power_loss_on_all_...`, `a_leader_whose_staged_files_are_lost_...`, `..._a_silent_ones_report_lapses` | Other proofs that the fault hit. A report lapses after ten blocks, and a ceiling keeps that migration open | Allowed. Their budgets are unchanged |
| `..._cut_off_for_forty_blocks_...` | 220,000 accounts, not 160,000, as the sweep now ended too soon for its last assertion | A changed load, but a harder one |
| Plumbing | No `Effort::Probe`. Liars also falsify `Reach`. A liar's messages go before `Sweep`. The fixture of `proposals.rs` has heavier blocks. The fuzzer drives `Reports`, and has no bound on calls left to assert. The dashboard's tests overlook `blown-fuse`, as they do `over-budget`. The outlook's slots are built by hand | As strict |

## The pool

| Where | Change | Verdict |
|---|---|---|
| Longest waits | 40 blocks, where 12, 10 or 5 were demanded: both overloads of the simulator, `in_a_long_overload_...`, `the_door_closes_...` and `modest_members_...`. A burst runs whole in 14 blocks, where its accepted part ran in 7 | Allowed. One that measures 14 could be far tighter |
| What is accepted | A backlog refuses lives of 5 to 10 blocks. A new node accepts 3 to 5 blocks' worth. A leader is sent each member's first calls, not all. Only claimed calls have places | Allowed |
| `an_overload_is_queued_...` | Each block holds 60 calls or more (it has 94), where it held over 160 | Allowed by the minimum machine, and a loss of capacity |
| Order | Exact order by claims, in place of halves. Memos get half the weight, within one. `hastened` is now `claimed` | As strict |
| `a_flood_gives_its_member_no_larger_share` | No restart, and an equal share in place of at most twice. The simulator's test keeps the real restart | As strict |
| `a_node_that_carries_the_whole_load_...` | Replaced by `ordinary_traffic_that_all_goes_to_one_node_...`, on 4 to 300 nodes | As strict |
| The fixture | A call weighs 100,000, and blocks report real weights. Two tests of the deleted `shares` file are gone | Allowed |

## The rest

| Where | Change | Verdict |
|---|---|---|
| The engine | Five tests of the deleted write limit and `size.rs` are gone. Others lose that argument. Protocol 6's fingerprint is new | Allowed |
| `any_staging_gives_the_headers_of_none` | The staging node also leads | Stricter |
| The store | Pins run on both formats, and the old ones are unchanged. The later format is 6. A tile is four pages, so `deltas.rs` has values of 344 bytes for 80, `patches.rs` changes 8 values for 2, and the ring's test uses cells | As strict for the new format. Its faults and limits are the same |
| Calibration | A machine carries what it runs in half the budget, and the boundary is exact. A full block weighs 25e9 | Stricter |
| `test_a_frozen_process_that_was_replaced_...` | It took a witness's `by-*.clock` for a mark, and now leaves out that suffix | The test was wrong. As strict |
| `test_the_chain_goes_on_from_a_last_block_...` | Stops three validators at once just after a block, not in turn. The restores and assertions are the same | A fault's timing changed after one failure. Accepted: votes for a later block are another case, in which the chain must stop. That cause was inferred, not reproduced, and the race is only narrower |
| `load`'s judge and the demo | On a ledger other than Marrow, the judge predicts no call and follows one field, and `--code` needs no second currency. The demo's blocks hold twice its traffic, which no list named | Unchanged for Marrow. The report says what it left unjudged |
| Authors' checks | A first version needs no `inherits`. The guide's `upgrade run` rehearses with 30 s blocks | New cases only |
| Plumbing | `Expected::One`, a second argument of `Adverts::own`, the purse of the VM's harness, the offline fixture's `Sweep`, moved tests of cgroups and of a fuzzer, and `Capacity` in the fuzzer, the judge and the tests of every reason and block | As strict |

## The simulator's check of halts

Seed 15 of `migrations::a_few_seeds_keep_every_promise` failed it. The simulator had flipped bytes on a node's disk, and four seconds later that node halted because a staged file had changed. That is the documented restart for such damage, which the check did not know: it took any halt without lost data for a failing disk.
It now accepts that one reason if a byte of that very file was flipped since the process started. A new test shows that damage to another file is no excuse, and that the damage excuses no other such halt. My first version took any earlier damage, which a second reader found too wide. Seed 15 passes the narrow one, which shows the cause. Seeds, faults and limits are unchanged.

## The long search

`test_a_long_search_does_not_point_at_anothers_payment` failed twice on a busy machine, before it came to its assertion. It asked the nodes for their height before each of 11,000 signatures, which took six minutes and 1,229 blocks. Its new follower needs all blocks, and a follower fetches old ones for only 3 s.
It now asks once for each thousand. The payments, their lives, the follower and the assertion are unchanged, and it takes 8 s. It still needs those few blocks to arrive within the 3 s.
