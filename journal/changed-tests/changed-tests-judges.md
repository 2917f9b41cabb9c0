# Changes to `load`'s judge, and to the tests around it

| Test or judge | Change | Why |
|---|---|---|
| `load`: scheduled calls and conversions that move money | Stricter: they fail the run without `--own-rules` | [K157](../bugs/checks/k157-load-and-a-modules-own-rules.md) |
| `load`: a module's own refusals | With `--own-rules` they are listed, and not wrong. No test of a network gives that flag | The same |
| `load`: a payment that expired before a repair | If its items were not read in time, it fails `coverage` in place of `finality`, and is not in `writes.lost` | [K158](../bugs/checks/k158-load-guesses.md) |
| `load`: a removed member | Stricter: a rejection before the removal fails | The same |
| `a_record_that_is_behind_reads_an_item_once_...` | It sets the new kind of line apart, and checks the first. The old assertion stands | The same |
| `a_posting_must_start_from_the_books_amount` | One more assertion | The same |
| `test_pruned_blocks_are_read_checked_audited_...` | Stricter: it repeats neither its write nor its check | [K161](../bugs/checks/unchecked-write-to-a-bucket.md) |
| `test_every_payment_runs_once_through_two_upgrades_...` | A second case, with the default client and three nodes | [Row 13](weakened-ci.md) |
| The dashboard's search for an account | It also demands the words on failed payments | They had no test |
