# A large account's fold took nearly all the memory that its test allows

**Found by** CI, which refused a submission: `test_a_fold_needs_no_more_memory_for_one_large_account` measured 71 MiB more than for many small accounts, and allows 64.

**Cause.** The sorter of a large account's entries kept 16 MiB, and with long rows its write buffer grew to a copy of a whole run, on whichever threads wrote. The allocator returns nothing, so the peak also varies with the scheduling.

**Fix.** The buffer is written out at 256 KiB, and one account's sorter keeps 4 MiB. The test is unchanged.

| Build | Runs | Peak with 1,000 accounts, MiB | With one |
|---|---|---|---|
| 0.7.0 | 13 | 169 to 188 | 203 to 233 |
| With the bounded buffer | 18 | 168 to 190 | 184 to 228 |
| With the smaller sorter too | 12 | 172 to 187 | 183 to 213 |

**A wrong guess** was that the allocator alone was to blame. With purging at once and no huge pages, 0.7.0 took 110 to 138 and 171 to 197 MiB.

**Cost.** Four times as many runs to merge for a large account. That was not timed.
