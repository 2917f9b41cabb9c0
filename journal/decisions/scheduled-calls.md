# Scheduled calls, and a changeover made of calls

In 0.6.0 nothing ran without a transaction. An expired hold stayed until somebody released it, and a fee on 120 million accounts took 470,000 signed calls. A redenomination parked every account.

## How a block names its scheduled calls

| Option | Verdict |
|---|---|
| Transactions with a reserved signer | Receipts and the feed come free, but every check of signatures and members needs an exception |
| A list of records in the block | About 60 bytes a call, and each must be checked against the index |
| **A count, and a replicated cursor** | 10 bytes a schedule. Leader and follower walk the same index, so nothing can be invented |

Each schedule has its own cursor. With one for all, a fee on every account would have kept holds from expiring for hours.

The first design ran the calls after the payments, from the parent's index. That needed weight and time to be reserved against the payments, and a record could have changed by its turn. Running them first, on the index as earlier calls left it, removed both problems.
It also lets the cursor lap within a block. With one call a block, merging an account of 2 million holds would take 83,000 blocks, and with 64 laps it takes at least 1,300.

The first design also had the module turn a record into a call's text, for an ordinary variant of its `Call`. An author who forgot to check the signer would have let any member run it. The rules now get the record in a function of its own.

The calls run one by one, under a limit on weight and one on time. Running them on all cores would need the module to name their records, and most bulk jobs write one collecting account anyway. That was not built.

## Redenomination

The first sketch had the conversion apply the rate, with the host checking each amount and summing the rounding. It has three faults:

- An account's `held` must equal the sum of its rounded holds, so it needs a fold, and a fold cannot keep the schedule of expiries.
- A conversion has no postings, so every bank's mirror would need the rate.
- It changes every carried sum.

As calls it has none of them, and the host needs only one more rule in the check of totals. The price is that the author must convert on access, and that a query shows kuna until the account's call has run.
Conserving the joint value is not enough, since a module could book any error as rounding. So the rounding may grow by less than one unit for each converted amount.

## The limit on a position

A limit in a setting under the member's key cannot be named by `prepare`, which sees no signer, so every payment would run in its turn. One setting with all limits would be decoded by every payment.
The limit is therefore a field of an account, subtracted in the sum that the guard checks. A payment reads nothing more.

## A mistake in the example

`marrow-jobs` first charged its fee before every member's call, but not before an expiry. A hold that expired after the cut-off then raised the balance on which the fee was worked out, and the treasury got 300 cents where one run gives 260.
The host cannot see such a mistake, so the guide names it.

## Corner cases of work across accounts

These details were true when the manual was shortened for 0.7.0, and are too rare for it.

Reading each member's limit from a setting would make payments run one by one, since `prepare` does not know the signer. So `marrow-v4` subtracts the limit in the sum itself, and `marrow-v4.1` guards against zero.

| Topic | Rule |
|---|---|
| Timing | A call is never early, and may be late. So a rule that must start exactly on time compares `ledger.time_ms()` itself, as `capture` does. A schedule that is being built starts after F |
| Long jobs | A call fails if it leaves its record listed as before, so a forgotten date cannot repeat a fee. If a job needs several calls, add `const LONG_JOBS: &[Register] = &[SCHEDULE];` to `impl Runtime`, and keep your place in the record. It then gets up to about 64 calls in a block, and nothing checks that they ever end |
| Failure | A failed call changes nothing, and is tried again in later blocks. It holds up no other record, and neither does a parked one. An alert fires once a record is 10 minutes overdue |
| Share of a block | Scheduled calls run first, one by one. They get a tenth of a full block, and half of the room that payments leave. Schedules share that equally |
| Holding them | `upgrade hold` stops them too. `--kind due` stops only scheduled calls, and `--kind expiry` only that schedule. Hold them if the validators' clocks are wrong, since a hold that has expired stays released |
| Examples | A step with `signer = "schedule"` runs the call with that text. It fails with `the record is not due` before its `time_ms`. In a test, `TestLedger::run_due` runs one call for each record that is due |
| `rehearse` | After the migration it moves the clock to where every schedule has begun, up to a year from today. It then runs up to 100 blocks of scheduled calls under traffic, and fails if one of them does |

Do not let payments write to the account that collects the fees, or they would run one by one. `marrow-jobs` moves the fee to a bucket `owed` of the same header, and only the scheduled call takes it to the treasury.
It sweeps small dormant balances in the same way. For interest, store the amount that is due as a plain number, and let the scheduled call pay it.

Marrow stores no date of last use. So the conversion gives every account the end of a period of notice, and any call by its owner moves that on.

A merge moves the available money at once, and leaves a header that names the other account. The rules follow it, so both ids keep working. Scheduled calls then move the holds, 24 at a time.
Until its turn, a hold is found under the old id only. One whose id the other account uses too stays where it is, and its money follows when it ends.

The rounding shows in postings and audits as the asset `rounding`, in the rate's last decimal place: here 0.00001 lipa. Its bucket is `down` if holders have lost in all, and `up` if they have gained.
No tool can tell that the declared rate is the one you meant, so have somebody else read it where `runtime check` prints it. A call that declares one of the assets with `may_change_total`, such as an issue, is checked as if there were no rate.

After F, a call gets all the money under one key with `ledger.take(FUND, key, asset, bucket)`, and must credit exactly that much. `ledger.in_pot` only reads it. A later layout cannot drop a pot that still has money.
The totals of `rehearse` and `verify` count that money in its bucket, and an export ends with a row for each key.

Of 34 migrations from other ledgers and banks, 32 fit these means. That count is model-labelled from short descriptions, and five of them were built. The other two are Filecoin's FIP-0045 and FIP-0076.
Each joins the records of several accounts, and the new rules need the result from their first block. Here a total or an index is complete only at F, and calls run after H. An account also cannot be deleted, but only emptied.
