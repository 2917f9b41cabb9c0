# A trial of one's own ledger, and of `upgrade run`

A model that wrote none of the code followed the manual with the program of 7aa88d40. It read the source of `upgrade run` for ideas, and the SDK's for its signatures.
Its ledger had three currencies, one with three decimals, and pledges as entries: 1,500 accounts and 2,562 entries, 1,200 of them in one account.
Four operators founded it by the ceremony, with tokens, without witnesses or TLS, and with blocks of 500 ms. Later cases used devnets. Each case ran once.

## What held

| Case | Result |
|---|---|
| 17 spellings of one shuffled CSV file with decimal commas | 9 gave one root: plain, with a BOM and blank rows, UTF-16 with tabs, `sep=`, commas, a title row, empty columns, padded cells, narrow spaces in amounts. 8 were refused with a line: Windows-1252, a total row, a duplicate, an orphan, a padded id, a rounded id, decomposed accents in a name, and the owner repeated on entries |
| A conversion that cuts notes to 32 characters | Stopped at step 2 in 3 s, with the field named |
| A provisional upgrade, signed offline, killed twice in each of the ten steps, under 20 calls a second | Passed with one motion. Of 2,000 calls none was lost, and of 667 reads none was wrong |
| A fold after it, killed once in the migration | Passed |
| Validators object | Stopped at step 7 with the account, 55 or so blocks before the lock |
| The last signature after the deadline, an expired motion, a lapsed one, a voided one | Each stopped with its cause. The first three were drafted again |
| A pause, and an item parked after the lock | Each stopped at step 9 with the remedy |
| `--at` 50 s ahead, and all validators killed for 20 s | It waited and went on. H came about 20 s late |
| One validator down, with `--at-least 4` | No-go before the lock |
| A network of 0.8.0, with Marrow | Passed |

**Commands.** Founding took 16: keys, import, four cards, the charter, four joins, four starts, and one status. An upgrade took 4 with three offline signers, against 13 in the trial of 0.8.0, and 1 with the keys at hand. Writing a version took `runtime next` and `runtime build`.

## What broke

No payment was lost, and no answer was wrong. All of these have been [mended](../decisions/one-command-for-an-upgrade.md#the-folder-is-not-the-truth) since.

| Steps | Result | Cause |
|---|---|---|
| `--sign-within 2days`, as in the runbook | H is two days away, but the motion expires after 14,400 blocks, which is one day at 6 s | The draft keeps the default of `--valid-for` |
| Nodes prune between step 1 and the audit | Step 10 fails at every run, and there is no report. By the manual's figures, that takes under two days at 3,000 transfers a second | It reads all blocks since `before/` from the nodes, and takes no archive |
| `--provisional` fails the rehearsal, and is left out | The same failure, with no word that the folder is still provisional | `aim_at` keeps the mode of the same module |
| Another `--at` or `--height` after the draft | Ignored in silence, and `--key` signs for the first | Only step 4 reads them |
| An objection, a cancellation, then a mended module | Refused, with the advice to cancel. It takes one more run with the faulty module | The folder is compared before the chain is asked |
| That mended module is rehearsed | On the first snapshot, which lacks the record that validators objected to | Going back never reaches step 1. After another upgrade, such a folder stops at step 4 for good |
| A repair or a return before step 9 ends | "Later motions have overtaken this upgrade", with the advice to run again, and never a report. `verify` passed the repair | No path from there to the audit |
| A return between steps 9 and 10, staged by removing the audit from `progress.json` | `PASSED`, and the advice to confirm. Only the audit's own part names the return | The summary is not compared with the chain |

The test for pruning needs 200 blocks: with a notice of about 60, the audit passed.
An upgrade that began in spite of a no-go also ends with `PASSED`, below lines that say `STOPPED`, `NOT DECIDED` and `SKIPPED`.

Not tried: TLS, witnesses, a large state, a migration that pauses itself, and a node that is lost in the middle of a download.
