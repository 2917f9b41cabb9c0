# Second reading of the tests that changed for 0.10.0

The reader is a model that wrote none of the changes. It read from a065162b **up to 02131d13**, beside the authors' nine lists, and built and ran nothing. It also compared the names and bodies of the tests in all changed Rust and Python files.

**Two changes are forbidden,** and come first. *Unlisted* means that no author's list has it.

| Test or file | Change | Verdict |
|---|---|---|
| `damage_to_saved_work_costs_one_restart_at_most`, new | Unlisted, though its bug's entry admits it. The checker `budget` was taken out after two of four seeds failed, on blocks of 548 and 734 ms. The cause was assumed, not traced | **FORBIDDEN.** It also hides a node that falls behind. Restore `usual.checkers`, with the same faults, calm and seeds 0 to 3. If the overruns stay open, keep this test and add that full run as an expected failure which accepts only those overruns |
| `Follower::folders` in `chain/tests/chain/archive.rs` | It drops every plain file, and every error of the listing | **FORBIDDEN, and small.** A stray file failed these tests, and now passes. Restore the whole listing with its `unwrap`, and leave out only the new note, by name |
| `.config/nextest.toml` | Two chaos tests run alone, after one failed | **Easier conditions, and narrowly allowed.** Other tests are no part of their workload, and their limits, faults and seed stay. It is no fix: 12 runs under a load of 110 to 180 passed, so the cause is not shown, and a restart is as slow as before |
| `marrow-jobs/upgrade.toml` | It accepts the vault's writes. Unlisted: `example.changeover`, and `currencies` and `floor` of `account` and `exported-account` | Needed for issues 79 and 80: a field that appears now counts. The example stays, with the same amounts |
| `scripts/previous-release`, `tests/harness.py`, `scripts/build-runtimes`, `fit_weights.py` | Unlisted. They also build 0.9.0 and the depot, and read the disk's weight from each block | As strict. Other tests of an older program still use only 0.8.0 |
| The simulator's `upgrade_in`, `leave_room`, `staged_files`, `damage_each`, `ExactRoom` and `BeyondCache`; new helpers of the offline fixture | Unlisted additions | As strict. Existing callers keep their notice of nine blocks |
| The simulator's `Watch`, and its record of a halt | A report of injected damage counts as its panic did. A flipped staged file excuses one halt | Needed for issues 82 and 78. Both need injected damage |
| `no_lying_leader_raises_a_chain_...` | The older validator is on protocol 6, not 5 | Needed for protocol 7, with the same seed. A lie beside an older validator on protocol 5 is no longer run |
| Three tests in `block_times.rs` and `brakes.rs`; `test_motions_that_cannot_be_carried_out`; `stored_networks_...`; the cancellations and the drill | Conflicting motions run under protocol 6 or beside a roster. The raise waits for a checked module. A cancellation names its kind | Needed for issue 81 |
| The least block weight; two motions that lower the weight; `finalize`; the lookahead in a pause; `growth().records`; the shortage of disk; the flip in `spool.rs` | They follow the new bounds, room and staging | Needed for issues 78 and 84. The values are still exact |
| `whatever_liars_say_...`; `only_a_module_that_says_so_...` | Deleted with their functions, and replaced | Needed for issues 80 and 79 |
| `Network::vouch`; `a_word_waits_...`; the vault in `due.rs`, `jobs.rs`, `test_across_accounts.py` and the simulator's books | They follow the fixes, with the same outcomes and amounts | Needed for issues 82 and 79 |
| `ruined_consensus_storage_...`; three former expected failures; `keeps_to`; the saved case; `a_sound_upgrade_passes_...`; `test_rolling.py`; `test_client_files.py`; `cross_check` | No panic, fewer excuses, or more cases | Stricter |
| `known_issue_damaged_consensus_storage_ends_no_process`, new | Narrowed to the blocks | Allowed. The earlier damage, with its seed, is in a passing test |
| Pins and prices of protocols 6 and 7; counts and names of modules; the planted bug; `totals()`; the flood's helper; the runbook's moved tests; the offline sample; stubs and literals | Mechanical | As strict. `fit.rs` now tests the exact edge of the cache |
| New expected failures: `no_block_of_protocol_6_holds_a_copy_...`, `under_protocol_6_no_leap_...`, `clocks_that_all_stood_still_...`, `witnesses_that_resume_from_snapshots_...`, `a_plain_file_that_was_cut_...`, `a_wrong_rule_that_nothing_calls_...` | The first two concern released rules. The others must tell apart cases that look the same | **They can hardly ever pass.** They record limits, and will signal no fix |
| `test_payment_verdicts.py`, new | A timeout of 2 s. `gives_up` and `interrupt` repeat until a try gets far enough | **Depends on the machine's speed.** Each try must say "unknown", so no wrong verdict is retried away. Two direct checks for "unknown" also pass on a mere timeout |
| New tests without an assertion of their own | Each calls a judge or a helper that demands a result | None asserts nothing |

**Not read:** anything after 02131d13; the product's code, but for `cross_check`; the modules' binaries; the drill's text; the shared table of payment files; and the bodies of most of the 216 new tests, which were searched for missing assertions, clocks and dropped checkers. Changes to tests that are themselves new in this range, such as the depot's, were judged by their final form or the authors' lists.

Both forbidden changes were undone, as the reader asked.
