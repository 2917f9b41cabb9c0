# The tools' memory grows with an account, or with a run

Known from earlier trials.

**Open: a fold.** `migrate`, `rehearse`, `verify`, `export` and `correction prepare` read an account whole, and hold its new entries too. Peak memory of the fold to `marrow-v3`, on four cores:

| Holds | In | `migrate` | `rehearse --rate 0` |
|---|---|---|---|
| A million, with memos of 10 bytes | One account | 562 MiB | 1,007 MiB |
| | 1,000 accounts | 210 MiB | 296 MiB |
| 16,000, with memos of 16,000 bytes | One account | 1,235 MiB | 1,212 MiB |
| | 1,000 accounts | 225 MiB | 277 MiB |

By arithmetic the largest account of the profile `marrow`, with 2 million holds of 900 bytes, needs about 8 GiB. A tool that is killed for memory gives no verdict, and changes no snapshot.
A fix must sort a fold's new entries on disk, and pair old rows with new ones there. It was not tried. `test_known_issue_a_fold_needs_no_more_memory_for_one_large_account` shows it.

**Fixed: the judge.** It kept every transaction and read until the record ended, since the starting rows come last, and merged records come one after another.
It now reads a record twice. The first reading takes all but the traffic. The second takes the records side by side, runs each block on the books, and forgets a transaction once it has expired.
A fixed margin for late answers was rejected, since a request can be held up for any time. The first reading finds the latest read, and the transactions that are named after their expiry.
The tests are `the_judge_forgets_transactions_that_expired_long_ago` and `what_is_said_long_after_a_block_is_still_checked`.

**Fixed: a cut record.** `load --judge` refused a record whose last line was cut, as a kill leaves it, and so showed nothing of that run. It now judges the rest, and fails `coverage`.
The test is `a_record_that_is_cut_inside_a_line_is_judged_and_fails`.
