# The tools' memory grows with an account, or with a run

Known from earlier trials.

**A fold.** `migrate`, `rehearse`, `verify`, `export` and `correction prepare` read an account whole, and hold its new entries too. Peak memory of the fold to `marrow-v3`, on four cores:

| Holds | In | `migrate` | `rehearse --rate 0` |
|---|---|---|---|
| A million, with memos of 10 bytes | One account | 562 MiB | 1,007 MiB |
| | 1,000 accounts | 210 MiB | 296 MiB |
| 16,000, with memos of 16,000 bytes | One account | 1,235 MiB | 1,212 MiB |
| | 1,000 accounts | 225 MiB | 277 MiB |

By arithmetic the largest account of the profile `marrow`, with 2 million holds of 900 bytes, needs about 8 GiB. A tool that is killed for memory gives no verdict, and changes no snapshot.

**An attempt removed the copies, but not the account.** The new entries were copied out of the fold's buffer, and again on their way to the store, and both buffers grew by doubling. Now one buffer is sized once and shared. For one account, in one run each:

| Holds | `migrate` | `rehearse --rate 0` |
|---|---|---|
| A million short ones | 563 MiB, then 455 | 941 MiB, then 951 |
| 16,000 long ones | 1,215 MiB, then 620 | 1,457 MiB, then 1,191 |

**Fixed for `migrate`, `rehearse`, `verify` and `export`.** An account over 1 MiB is now read in parts. A fold's new entries are sorted on disk, old rows are paired with new ones by a second sort, and queries,
fields and invariants read entries through a cursor. `a_large_account_gets_every_check` demands the same verdicts and counts from both paths for eight modules, and `test_a_fold_needs_no_more_memory_for_one_large_account` bounds the memory.

Comparing two conversions of one fold still reads each account whole. Only `correction prepare`, and a repair on a snapshot from the middle of a fold, do that.

**Fixed: the judge.** It kept every transaction and read until the record ended, since the starting rows come last, and merged records come one after another.
It now reads a record twice. The first reading takes all but the traffic. The second takes the records side by side, runs each block on the books, and forgets a transaction once it has expired.
A fixed margin for late answers was rejected, since a request can be held up for any time. The first reading finds the latest read, and the transactions that are named after their expiry.
For records of 111,000 and 444,000 transactions on 20,000 accounts it took 185 and 325 MiB, and now takes 171 and 182, with the same verdicts and counts. It needs about 2.5 times the processor time, cannot read a pipe, and rounds a period's p99 up to whole milliseconds.
It still keeps each block's header, and a row for each account and hold that the run has named.
The tests are `the_judge_forgets_transactions_that_expired_long_ago` and `what_is_said_long_after_a_block_is_still_checked`.
A model that wrote none of the code judged the first stricter than the expected failure that it replaces. It does not bound the headers or the books, which still grow with the run.

**Fixed: a cut record.** `load --judge` refused a record whose last line was cut, as a kill leaves it, and so showed nothing of that run. It now judges the rest, and fails `coverage`.
The test is `a_record_that_is_cut_inside_a_line_is_judged_and_fails`.
