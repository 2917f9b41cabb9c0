# Tests that were replaced when the tools began to stream

| Test | Demanded before | Demands now |
|---|---|---|
| `test_known_issue_a_fold_needs_no_more_memory_for_one_large_account` | That `migrate` needs over 64 MiB more for one account of 128 MB than for a thousand small ones, as an expected failure | Without `known_issue` in its name: at most 64 MiB more, on the same ledgers |
| `test_migrate_holds_a_large_account_only_as_it_was_and_as_it_becomes` | At most 375 MB more | Deleted, since the test above is stricter |
| `a_shortage_of_votes_disk_or_memory_fails` | `node ready` fails with 500 MB free beside 1 GB of state | It fails with 400 MB, since a migration needs less than half the state, and with 600 MB if a snapshot shares the state |
