# Reading of the late test changes for 0.10.0

The reader is a model that wrote none of the changes and ran nothing. It read from 02131d13 **up to bfea8eb7**, beside the authors' two lists and the second reading.

**No change is forbidden.** Both changes that the second reading forbade are undone, and come first. *Unlisted* means that neither list has it.

| Test | Change | Verdict |
|---|---|---|
| `damage_to_saved_work_costs_one_restart_at_most` | It still lacks the checker `budget`. A new expected failure runs all checkers, with the same faults, calm and seeds 0 to 3 | **Undone,** in the second form that was offered. A node that falls behind or returns late now fails it. It accepts an overrun of any size, on any of the four seeds |
| `Follower::folders` in `archive.rs` | It lists everything with `unwrap`, and leaves out only `owed-from` | **Undone,** as asked |
| `the_standard_traffic_fits_under_every_shipped_module_beyond_the_cache` | After it failed, its ledger went from 4,000 members to 60. The former ledger runs as an expected failure | **As strict only as a pair.** Alone, the smaller ledger would be forbidden. The expected failure accepts only `marrow-jobs` at a capacity of 2,123. That module is last, so the six others still meet every assertion with 4,000 members. The bug is open and among the known issues. Restore 4,000 when it is fixed |
| The other tests in `rehearse/tests/fit.rs` | `Fit::of` gets an empty usage | As strict. That skips the new branch, and they keep 4,000 members |
| `a_new_block_time_costs_only_the_work_that_it_changes` | It runs under protocol 6, and passes its motion as a leader of 0.9.0 would | Needed by a deliberate change: that motion is now refused in an upgrade's notice. Cases, height and assertions are the same |
| `Follower::at_upload` in `staging/early.rs` | Unlisted. It calls the new `at_upload_under` | As strict. Its callers keep the newest protocol |
| `test_the_page_on_work_across_accounts_works_as_written` | It also expects `+ sum escrow (register 4)` | Needed by a deliberate change: `runtime check` lists registers. The list is still compared whole |
| `each_file_is_paid_as_it_was_meant_or_refused`, in Rust | It calls `check_cells`, and compares `finishes` | Needed by a deliberate change: refusals of quoted cells moved there. The command makes that call for a new file too |
| The same test in Python; `payment_files.toml` | It compares `finishes`. There are eight new cases | Stricter. No former case changed |
| `Case.python` in `test_payment_verdicts.py` | It takes `trust_either` | As strict. It is off by default |
| New tests in the changed files | Unlisted additions | Each asserts something. One in `test_payment_verdicts.py` repeats its setup, and not its verdict. Another expects "unknown", which a mere timeout also gives |

No test was deleted, and no test configuration changed. The product's code was read only in part, to judge these changes.
