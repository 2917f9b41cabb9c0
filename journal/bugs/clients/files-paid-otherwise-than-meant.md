# Files were paid otherwise than they were meant

Models that tested 0.9.0 from outside found these in both clients.

| Script | How it showed | Cause |
|---|---|---|
| `file-pays-yen-a-hundredfold` | 300,000 yen were paid as 30 million | One number of decimals and one total served every currency |
| `cut-file-pays-in-another-currency` | A file that had lost its last bytes paid another account or currency | A control total excused a missing line ending, though it covers only the amounts |
| `cut-file-pays-under-half-a-reference` | `INV-4712` was paid as `INV-47` | Only accounts, amounts and currencies were thought able to be cut |
| `quoted-rounded-reference-is-paid` | A workbook's `2.1E+26` was paid | Quotes were taken to say that a cell is meant, also where every cell has them |

**Fix.** Each currency has its own decimals and total, and both clients compare the decimals with the ledger's before a file begins. A last line without an ending passes only if something proves its last cell whole: a closing quote, all of an amount's decimals, or a total where that cell is the amount or is ignored. Quotes settle no doubt.
With three decimals or more, `12,500` is refused. A space after each separator and a padded reference, which were refused, are now paid.

**The clients differ in one way.** Python's reader has no ledger, and its calls can be signed one by one. So it refuses one number of decimals for several currencies, where the command takes it if the ledger confirms it for each.

**Tests.** `clients/python/tests/payment_files.toml` is one table that both readers run. `test_decimals_are_compared_with_the_ledgers` has the ledger's part.

61 variants of a file were then tried on each reader. No amount or account was misread. One showed that a writer may leave the space out before a quoted cell, which now passes too. An amount with an exponent stays refused.

**Cost.** One query for each currency. A whole file whose last cell is a bare reference now needs its line ending, and a cell that only looks damaged must be sent as JSON.
