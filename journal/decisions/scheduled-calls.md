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
