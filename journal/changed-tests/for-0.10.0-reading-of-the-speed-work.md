# Reading of the tests that changed with the speed work of 0.10.0

The reader is a model that wrote none of the changes. It read from e979b8d5 **up to a0a06e87**, beside the lists `pace`, `fold`, `wrong`, `shadow` and `comeback`. There was none for the levelling or the work ahead. It built and ran nothing, so "passes" below is the authors' word. It read the changed lines of existing tests, and of most new tests only the names.

**No change to a test is forbidden. Three changes to what is counted are,** and come first. *Unlisted* means that no author's list has it.

## What is counted

| Place | Change | Verdict |
|---|---|---|
| The wait for warm caches, in `WorkLog::record` | 10e75478 and the manual say that it counts in `recovery_ms`. It is added after the log line, the count of overruns and the stored `Work`, and is then dropped | **FORBIDDEN.** No report has it. 0.9.0 did not count it either, but figures of returns are now given as if it were counted. Add it in `with_ahead`, which runs before all three, and test that a noted wait shows in `recovery` and as an overrun. Until then, the overruns in `before-the-first-block.md` are lower bounds |
| `finds_older_copy`, in `is_harmless` | Under protocol 6, a proposal may not run until this search ends. It takes up to 0.5 ms of a core for each call outside an envelope, while older long lives are on record | **FORBIDDEN.** The block's result waits for it, and no report has it. Under protocol 7 the same search is part of the execution. Time it, and note it as that block's wait |
| The gauge | It leaves out every block that a validator replays, since that was spared its signatures | **FORBIDDEN, and small.** It had them all. A machine that is too slow to get level now gives an old figure or none. Record them again, with the signatures' time of its latest checked blocks, or at least whenever they are slower than its present figure |
| The first block after a start | It waits for the headers, and now for its own reads by key, outside its time | Narrowly allowed. That wait had the same bound of four block times before, and was not counted then. The budget still does not cover it |
| Hints, and reads for the next replayed block | They are in `ahead_ms`, and not in the total | Allowed. A block that comes does not wait for them. The gauge adds them, as if they had all cores |
| `signatures_ms` of a replay | It is nothing on a validator | Allowed. The work is not done |

## Tests

| Test or file | Change | Verdict |
|---|---|---|
| Five lines of `silence.txt`, two of `staging.txt`, and `a_silent_liar_leaves_...` | Far fewer steps are demanded beside an absent validator | Allowed by decision 7. The machines, faults and loads stay, and each now bounds the replay with its wait. `calls` and `percent` keep their limits |
| `a_validator_that_was_down_across_h_...` | 8 steps in each block, not a mean of 45. Waits now count | Allowed by decision 7, with the same seed and absence |
| `very_dear_steps_that_a_validator_missed_...` | Waits count. Over one step is demanded after the return, not at H + 1 | Allowed by decision 7. With an absence of four blocks its bound on missed steps is zero, so it may now miss none |
| `known_issue_a_very_dear_step_that_...` | An absence of 20 blocks, not 4 | Allowed. The old case is the passing test above, and the row of known issues stays |
| The pace's model | Both sets of rules, levelling in a replay, and late reports made later | Allowed. Every old `expect` on steps runs under both. **The exact outputs are pinned only for the newest rules now,** where they were for the older. The two direct calls of `play` stage nothing, so the rules make no difference there |
| `slow_validators_compare_every_block_...` | It failed, and now waits until the module is stored | **A change of timing, and narrowly allowed.** The test was wrong: the shadow run is promised from the upload on, and it demanded calls from before. It looks every 50 ms, and keeps its seed, its 410 calls and its assertions |
| `Model::survives_return` | It failed on seed 102, and now refuses a write whose owner a return would change | Allowed. The model was wrong: `no_call_writes_an_account_that_would_return_to_another_owner` and protocol 5's pins have that rule. No seed changed |
| `a_pool_takes_no_copy_of_..._however_many_starts_...` | A new payment is taken past 256 starts | Allowed, since it demanded the bug. **The list leaves out the price:** that refusal also kept a lying leader's copy out of a block of protocol 7. That is a new wrong answer, which has an expected failure and a row in the README |
| `known_issue_no_block_of_protocol_6_holds_a_copy_...` | Renamed, and asserts the opposite | Allowed, as a replacement. It could never pass under frozen rules, and a test on four nodes now demands that the copy does not run |
| `known_issue_a_named_payment_is_refused_...`; three tests in `test_payment_verdicts.py`; `room.rs`; `test_depot.py`; the trial's manifest | No expected panic, exact words, more cases, or tests that had not run | Stricter. The three repeat on a timeout, but every try must say "unknown" |
| `waiting_calls_want_the_entries_...` | A release comes before the old assertion | Needed for protocol 7. The assertion stays, beside a new one |
| The simulator's liars; the fuzzer | They also lie about saved work | Stricter. Seeds with liars draw more numbers, and so take another course |
| The limiter's tests; `patches.rs`; `bounds.rs`; `void.rs`; `after_a_late_block` | Moved, or through shared helpers | As strict |
| `every_spelling_of_a_name_...`; the consensus tests' `Node` and `Channels`; `spans`; the offline fixture; protocol 7's fingerprint | Unlisted, and mechanical. No released protocol's fingerprint changed | As strict |
| `capacity.py`, `time_table.py`, `network.py`, `crowd.py`, `peers.py`; the examples that time blocks | Unlisted. New columns and options, and the new allocator's setting | As strict. Times still include `recovery_ms` where they did. `network.py` now shares cores among too many validators |

The lab's judges, the timekeeper, the simulator's checkers and the test runner's settings did not change.

## Rows that left the known issues

| Row | Its test | Verdict |
|---|---|---|
| A payment runs twice under protocol 6 | `a_lying_leader_of_protocol_6_runs_no_copy_...` | Allowed. It needs over a third of the validators on this release, which only the journal says |
| A named payment runs again past 256 starts | The former expected failure | Allowed |
| Ordinary payments get 503 | `many_lives_of_protocol_5_shut_out_no_new_payment_...` | Allowed |
| Two on a schedule that is built anew | Five new tests, and two modules in `test_depot.py` | Allowed |
| A halt with 30 MiB to spare | `a_node_that_is_short_of_room_keeps_no_earlier_state`, and an assertion in `room.rs` | Allowed, on thin evidence. No test joins the two halves, and four runs held where one in seven had failed |
| An absence of over ten blocks, in the row on lost staging | The replacements above | Allowed. All six expected failures of that row stay |

## The later changes

Another model read from a0a06e87 **up to 57e72918**, and built and ran nothing. **No change is forbidden, and all three forbidden ones are undone.** It found no unlisted change to an existing test.

| Place or test | Change | Verdict |
|---|---|---|
| The wait for warm caches | It is added before the log line, the count of overruns and the stored `Work` | Undone. Overruns that were measured before this fix remain lower bounds |
| `finds_older_copy` | It is timed, and counts in `signatures_ms` | Undone. A search that refuses a proposal is not noted, even if that block later becomes final |
| The gauge | Replayed blocks count again, a fifth longer | Undone, by another remedy than was asked for. The fifth is fixed, near one study's 19%, and not measured on the machine |
| Two new tests in `work.rs` | They check those sums | Allowed. No test covers the two places that take the times, or that `committed` adds them |
| `known_issue_a_block_fits_the_budget_after_damage_...` | Removed, and its twin now calls `fits_with_wait` | Allowed, and stricter. The faults and the bound stay, and the check must now pass. Why it passes was not traced. The row of known issues stays |
| `shipped_modules_match_their_sums_...` | 68 modules, not 66 | Allowed. Two faulty depot modules were added, and each module is still checked |
| `a_buffer_keeps_its_bytes_...` | Removed in b329e829, before this range | Allowed. It came and went with the wrapper of mimalloc, within this work |
| `a_machine_whose_disk_stalls_...` | It failed, and the node now keeps asking its peers | Allowed. The product changed, and the test did not |
