# The offline tools beside a staged sweep

## The rehearsal's own leader

`rehearse` had 300 lines that planned blocks as the node once did. Every rehearsal of 0.4.0 was 9 to 22% shorter than its live run, with `--real-time`.
It now gives the node's producer a clock, a disk and calls, and decides nothing about a block. [audit.md](../../docs/upgrade/audit.md#how-close-a-rehearsal-comes) has the result.

- **Signatures.** A rehearsal has no member's key, so it can only lead, and a leader checks none. Its machine checks signed stand-ins when the producer
  reports a block's roots, so the pace learns a voter's cost. A second producer as a voter would have staged everything twice.
- **Time.** Its clock runs only during jobs, and skips what a slot leaves idle. So making up traffic takes no time from staging.
- **A slower validator.** The outlook used to feed multiplied costs to a second copy of the pace, which tied it to the pace's inside. It now scales the
  producer's own reports and the time of staging. Running the rehearsal again on a doubled clock would be truer, and take twice as long again.

## What an item costs offline

`migrate` on 3 million `standin` accounts, 5,985,059 items, on two threads. Figures are processor time, user and system, as the median of three alternating
runs on a machine with a load of 60 on 32 cores. They leave out 0.45 s for starting and compiling.

| | Core-µs an item |
|---|---|
| 0.4.0 | 2.1 |
| Now | 1.05 |
| The sweep with its commit: one run of `upgrade_blocks --calls 0 --mode fixed` | 1.0 |

About two thirds of the gain came from taking items from their page to the builder without an allocation, and from reusing the holdings that the converter
had just compared, where the totals had asked the old code again. The rest came from converting in runs, as the sweep does.

That gives up two checks. The totals of a conversion can no longer differ, so `verify` and `rehearse` count the money afresh at F instead. And a fault in
the loop that runs many conversions would now be the same on both sides, so only the VM's own tests hold it against single calls. The reference still shares
no cursor, stager or trie edit with the sweep.

`verify` also runs every block as a validator does, and recomputes the root at F. So it does a sweep, a one-shot conversion and a scan.

## Every check and kind of difference

These details were true when the manual was shortened for 0.7.0, and are too rare for it.

`rehearse` and `verify` read the snapshot in place, three times in all. Their scratch space holds the hashes of the converted state and what calls change, and any converted page is made again when it is needed.
So it takes about a twentieth of a state that is mostly entries, and a quarter of one that is mostly headers, even if the conversion changes every byte. `rehearse` needs a twelfth of the state more.
Long traffic on a small ledger adds to that, and so do indexes and, in a fold, accounts over 1 MiB, which are stored whole. Both tools use `--scratch`, or the folder that holds the snapshot, and check its disk first.

If a run is killed, start it again with the same program and scratch folder. It removes what the killed one left, and its comparison of records goes on from where that stopped. The conversion and the blocks run again.
A large account is compared in parts on disk, and not in memory. The exceptions are `correction prepare` for a fold, and a repair that is tried on a snapshot from the middle of one.

| It fails if | Report field |
|---|---|
| An item does not convert, or its conversion changes its money | `offline.failing`, `items.parked` |
| A stored field has neither its old value nor the one that its author declared, or a record comes or goes undeclared | `different_fields` |
| A field, a call or a query goes undeclared, or one is added without an example or an invariant | `review.problems` |
| One of the module's examples fails, or one of the old module's ends differently | `review.problems` |
| A record breaks an invariant, after its conversion or after the traffic | `broken_invariants` |
| A record gives another answer or another exported row than before | `different_answers`, `different_rows` |
| What is stored depends on whether the calls run before or after the upgrade | `different_fields` |
| Either module has no schema | `review.problems` |
| A call succeeds under only one of the old and the new code, or fails with other words | `different_outcomes` |
| A call could not be compared, though nothing is parked. Or none could, or with `--recorded` no recorded one. `--rate 0` asks for none | `outcomes` |
| A call traps, runs out of gas or is failed by the host, or calls change an asset's total | `traps`, `changed_by_calls` |
| A one-shot migration with the same calls gives another result | `offline_root_matches` |
| The module only fixes a conversion that is already enacted, which would change no record | `overruled` |
| A block passes its budget, or calls wait over 8 blocks, or over 10 for a large account | `over_budget_blocks`, `writes.refused`, `longest_wait` |
| With `--provisional`, the return that follows differs from a one-shot return, passes the budget, or changes an answer or a row | `return` |

The old code is the one that ran the snapshot's block. Both sides run with no hold on calls and no pending upgrade, and only the snapshot's members send.
Every record is compared, and the first 18,000 calls or so: recorded ones are read on until there are that many, even if the migration ends sooner.
Each of the old module's queries is asked for every record whose exported row has the query's required arguments. So your own `limit(account)` is compared on every account. Other queries are compared in the examples and in a script.

| A line that | Is treated so |
|---|---|
| Both modules know | It runs under both, without the lines that only the new module knows. Its outcome, its answer and every field that it writes are compared |
| Only the new module knows | It runs under that alone, with the whole script. It must not trap or break an invariant |
| Neither module knows, or whose signer is no member | The command refuses the script, and names the line |

| Kind | Is a change in |
|---|---|
| `header.FIELD`, `entry.FIELD`, `setting.FIELD` | A stored field's value |
| Those, `call.NAME` or `query.NAME`, with `-gone` or `-unstated` | The schema: something goes, or is added without an example or an invariant |
| `entry-gone`, `entry-added` | Which entries an account has after a fold |
| `example.NAME`, `invariant.FIELD` | An example's result, or an invariant that a record breaks |
| `header.FIELD-diverges`, and likewise for `entry` and `setting` | What calls store, if converting after the calls gives another value than the new rules did. That is a bug in a count or a sum. It is right for a new fee, or for a value that starts at H, such as today's spending |
| `QUERY.FIELD`, as in `account.owner` | That query's answer |
| `exported-account.FIELD`, and likewise for `hold`, `setting` and `entry` | An exported row |
| `holds.holds`, `holds.FIELD` | An account's list of holds. Only a fold's lists are read past the first page |
| `after-calls.FIELD`, `after-calls.holds` | An answer about what the compared calls wrote, as a new fee would cause |
| Any of the last four with `-gone`, `-added`, `-replaced`, `-rejected`, `-answered` or `-error` for `.FIELD` | The whole answer: it is now null, no longer null, of another shape, an error, no longer an error, or another error |
| `fails: TEXT`, `no longer fails: TEXT`, `error: OLD -> NEW` | A call's outcome. Two traps count as one error, whatever their words |
| `stored-setting`, `total.ASSET`, `unused-conversion` | A setting that has no row, an asset's total, or a conversion that would not be used |

Every module that this release's SDK builds carries a schema, and the tools know those of the modules that earlier releases shipped. Your own module from an earlier SDK has none, so its stored fields cannot be compared.
An upgrade to it or from it therefore fails until you give `--accept no-schema`. The tools then compare rows, Marrow's queries, outcomes and the names of calls and queries, and they report a miscounted field of an answer as `account.FIELD-diverges`.

### How close a rehearsal comes

These compare one rehearsal on two threads with seven two-core validators on the same machine, at 10 million accounts.
On the bad day, which is one run of `scripts/benchmarks/migration.py bad` with the homes in memory, one validator was down, one restarted, and one ran at half speed.

| Upgrade | `migration_seconds` | Live, with no fault | `planning_seconds` and `bad_day_seconds` | Live, on the bad day |
|---|---|---|---|---|
| To v2 | 12 s | 18, 30 and 18 s | 24 s | 30 s |
| The fold | 24 s | 24, 36 and 24 s | 48 s | 48 s |

So add a block to a short prediction. Constant restarts take longer than the bad day. There is no comparison for a migration of more than eight blocks.
The predicted disk was within 12% in four scenarios of `scripts/stress`, at d118620.

Honest leaders keep the budget by the clock, so the weight matters only as the bound on a faulty leader's block. `stepwise upgrade block-weight` changes it.

### Headroom and time

A ledger that migrates in a few blocks gives only a rough figure, and validators with less memory may do worse.

### verify

| Report field | What was covered |
|---|---|
| `checked_height` | Every seal, upgrade and correction up to here. It is the node's last block, or `--until HEIGHT` |
| `replayed_height` | Every transaction up to here. Later blocks hold no upgrade or correction, and are not run again |

If the nodes lack a block that this needs, it exits with 1, and names the `--until` that would work. One case is narrower: a snapshot of H-1, as an archive has, asks about
that migration. Later upgrades that pruning has cut off then lower `checked_height`, and a warning names them. Whether pruned blocks authorized a correction is read from a sealed state, and if they did it exits with 1.
