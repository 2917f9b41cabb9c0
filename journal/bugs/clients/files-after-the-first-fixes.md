# The first fixes to paying files left wrong amounts, and stopped sound files

A model that tested [those fixes](files-paid-otherwise-than-meant.md) from outside found five faults, before any release had the fixes.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `decimals-0-pays-euros-as-cents` | After the new refusal's advice, 2450.00 EUR were paid as 24.50 | With 0 decimals the ledger was not asked, and excess zeros pass | An amount with a decimal mark is no count of cents, so the ledger or the user must confirm 0 for its currency. With several currencies the advice is only `--map` |
| `begun-file-pays-on-a-hundredfold` | A yen file that 0.9.0 began was paid on at a hundredfold | A file that had begun was excused from the check | Both clients show what has run, name the doubt and send nothing |
| `trust-either-cannot-pay-a-file` | With one of two nodes down, no file was paid on a module without the query `currency` | That refusal never stands alone | Each node's refusal becomes the answer "it does not say" before the answers are compared |
| `file-begun-on-0.9.0-is-called-changed` | The same bytes were called another file | Quoted cells are now trimmed or doubted, where 0.9.0 sent them as they stood | The readers keep that reading too. It is used only if the ledger's record shows that very list |
| `one-refusal-skips-pythons-decimals` | One false `bad-query` turned Python's check off | With `trust_either`, one refusal stood while the other node was in service | It stands only while the other is out of service or has pruned the block |

The same model listed sound files that were refused. The reference `"A" and "B"`, and a last line that ends in an empty column without a name, are now paid.

**Options.** The finder proposed to refuse a padded reference in quotes. That would refuse a database's ordinary export, so a new file still has it trimmed. A rounded cell stays refused even in a file that has begun, since it is known to be wrong.

**Left as it is.**

- Python's reader has no ledger, so it refuses a doubted quoted cell even if 0.9.0 began the file. The command finishes that file.
- In a new file, a reference that begins with an apostrophe, such as `'s-Hertogenbosch`, cannot be told from a spreadsheet's guard. An empty last reference without a line ending cannot be told from a cut one. Both stay refused.
- A module without the query `currency` confirms no decimals, so a wrong number above 0 passes for a file of one currency.

**Tests.** Eight cases in `clients/python/tests/payment_files.toml`, and the four tests after `test_decimals_are_compared_with_the_ledgers` in `tests/test_payment_verdicts.py`, each with both clients.

**Cost.** The command asks the nodes before it refuses a doubted quoted cell. Python waits for the other node's next block before it believes a lone refusal.
