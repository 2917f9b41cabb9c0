# Checking that a call keeps the totals

**Decision.** After each call, compare the holdings of the items that it wrote. A module asks for this with a custom section, and
declares an issue in the output of `execute`. Protocol 1 ignores both, so one file serves both protocols.

## The problem

A trial author's `merge` call credited one account and forgot to debit the other. It created 1.9 billion cents, and nothing stopped it:
the host compared holdings only across conversions.

## Where to check

| Option | Verdict |
|---|---|
| Keep each asset's total in state, and compare after a block | It names no call, and can only stop the chain. Every call would also write the total |
| In the SDK | A module's bug could skip it, and the host could promise nothing |
| **In the host, on each call's own writes** | It needs nothing from other calls, so they stay [parallel](parallel-calls.md) |

## What a total is

Buckets may count money twice: Marrow reports a hold in its entry, and again in its account's `held`. A sum of all buckets would fail every
`place_hold`. Leaving the entries out would pass a call that adds a hold without debiting anyone, and exports would then show that money. So a module
describes buckets as *sums* and *details*, and the two must move together.

The guide's advice for finer units, a quotient and a remainder in two buckets, broke the first design, since the two count different units. So a
bucket also has decimals. A bucket that nobody described counts as money, which errs towards failing a call.

## How a module says so

| Option | Verdict |
|---|---|
| A new ABI version, or a new flag in the manifest | 0.4.0 refuses both, so the shipped upgrade could not be enacted before `upgrade protocol` |
| Declare an issue in `prepare` | That sees no state, and its output is part of protocol 1 |
| Declare the amount too | A bug that miscounts would miscount the declaration as well |
| **A custom section, and the output of `execute`** | Old nodes ignore both. The price is that the module runs unchecked until the chain takes protocol 2 |

The height and the time need a new import, which 0.4.0 refuses. The SDK calls it outside its storage trait, so the linker drops it from
every module that does not ask.

`marrow-v1.wasm` keeps its released bytes and is not checked, since every genesis names it. The pinned chains of protocol 1 run
0.4.0's other modules from `runtimes/released`, and their headers did not change.

## What it cannot see

Money that goes to the wrong account, a call that declares an asset wrongly, and `holdings` that misreports. The operators' hold is the brake for those.

## Cost

The aim was under 5% of a call, and it is about that, on the wrong side in whole blocks. The machine was shared.

| Measure | Result |
|---|---|
| A transfer in the virtual machine alone, best of each of three runs | 0.9 to 1.3 µs more, and 6,136 gas |
| Whole blocks of 20,000 calls on 2 threads, both protocols side by side, three runs | 5, 6 and 10% more processor time, and 3 to 7% more wall time |

Taking a transfer's four holdings in one entry into the module gained nothing that we could measure. Keeping each written item's holdings for the next call
on it would save about a quarter, by estimate, and was not built.
