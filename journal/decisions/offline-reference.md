# The offline reference, and the tools around it

## The problem

"The result equals a one-shot offline migration" needs a meaning when money moves during the migration. The
state at F is not the conversion of any earlier state. So the reference is: convert the state of H-1 in one
pass, run the calls of H to F on it, and demand the same receipts and the same ledger root.

That proves something only so far as the two paths differ. They share the conversion of one item and the
running of a call. The reference has no cursor and no weight limit, builds its trie with the from-scratch
builder, and has its last root recomputed from the items alone.

## Should verify also run the engine?

| Option | Scratch disk (estimated) | Checks |
|---|---|---|
| Engine to H-1, then only the reference | 2.2 times the state | Receipts and root. Approvals, repairs and counters of H to F rest on the seals. A second upgrade needs the system state at F from a node |
| Engine to F first, then the reference | 3.4 times, since H-1 stays pinned | Everything, but each block is fetched twice |
| Both in step (chosen) | 2.4 times | Everything, with each block fetched once |

Only the last was built. It does the sweep a second time. In return, who approved a repair is something that the
audit derives and not something that it is told, and several upgrades in a row need no special code.

Running in step means that a repair is unknown when the reference is built. The items that fail stay in the old
layout, and a second one-shot pass converts them at the repair. No call can touch such an item in between, and
its result is that of the first converter that succeeds, so this equals one pass with all converters.

Running the engine again cannot find a bug in the engine: it would repeat it. That is the reference's job. One
test therefore has validators seal a block that loses a cent, which the engine catches, and another plants the
cent between the chain and the reference.

A genesis folder names no validators. A node could serve a chain of its own making on the same accounts, with
valid seals. No replay can see that, so the report says whether the chain id was pinned.

## Rehearsing without keys

The first plan was to give every account a new owner on the copy. That rewrites all headers, changes the root,
and needs to know the runtime's layout. A flag that skips signatures would have put a dangerous switch in the
engine. Neither is needed: a leader's path takes transactions as already admitted. The rehearsal hands it real
signers with empty signatures, and times the batch check on twins with one stand-in key for each signer.

The pace has to learn the cost of traffic before H, as a node has. Committing a few warm-up blocks would change
the data, and a transfer could cure the very balance on which a conversion fails. The warm-up block is a fork
that is thrown away.

## What the holdings check cannot see

`swap-owner` reverses each owner's key. Holdings are equal, the totals close, and the offline root matches,
because both paths share the bug. Only asking the old and the new logic for every item shows it. The first block's
calls also run under both, which covers new rules as the queries cover the conversion.

The first version sent both queries through the state. A profile showed trie lookups and locks on the instance
pool ahead of the Wasm. Giving the query the item that the scan already holds, and using the state only if it asks
for another, cut a whole rehearsal of a million accounts from 107 to 37 CPU seconds. The two runs also differed in
traffic (79,200 and 15,400 calls) and in the machine's load, so the gain is somewhat less than that.

## Predicting the duration

The goal is to be within 25% of a live run. The rehearsal calls the node's own pace policy with measured step
times, as a leader without peers. The guess was that sharing the policy would be enough. It was not, on one busy
32-core machine that also ran all four validators and the load:

| Accounts, rate, block time | Rehearsed | Live |
|---|---|---|
| 1 million, 300, 3 s | 4 blocks | 6 blocks |
| 1 million, 1,000, 1 s | 14 | 127 |
| 1 million, 3,000, 6 s | 3, at about 570 ms each | 70% after about 20, at 1,100 to 1,750 ms each |
| 5 million, 3,000, 6 s | 18 | 7% after 11 |

The sweep gets what traffic leaves of the budget, so the duration is a ratio with a difference below it. When
traffic's cost nears the target, a small error in that cost is a large one in the duration, until the floor caps
it. Per-node figures from a repeat of the second run showed that: signatures, execution and commit alone took 100
to 320 ms of a 333 ms budget before H, and nearly every block then ran one step.

Three causes are not yet separated. The validators competed with each other and with unrelated jobs. A live node
also admits transactions and answers reads, which the rehearsal does not. And a leader stays within its peers'
reports, each built on that peer's recent worst case, while the rehearsal has only its own. [upgrade-day.md](../runs/upgrade-day.md)
repeats the comparison on idle machines, and has what we changed.

Before those changes, `rehearse --threads 8` on 20 million `standin` accounts took 135 s, 794 s of processor time and 1,295 MiB,
in one run at a load of 60 to 140. It needed 17 blocks, the worst of 1,838 ms, and its disk use rose from 2.86 GB to 3.89 GB.

## Generating and importing

The builder wants keys in order, and keys are hashes. Import sorts runs on disk and merges them. Generation needs no
disk: each pass keeps one span of keys. At first each pass hashed all ids again, which is quadratic;
[tool-times.md](tool-times.md) has what replaced that.

Every value is a hash of the seed and the item's number, and the Pareto law uses an integer square root. A shared
random stream would depend on thread order, and `powf` on the platform.

The `csv` crate was the obvious reader. It accepts any input by design, so a stray quote turns the following rows
into one memo, and their money vanishes without an error. The splitter here is 50 lines and refuses that.

An apostrophe keeps a spreadsheet from running `=1+1`. Stripping every leading apostrophe on import would alter
other people's memos and merge the ids `'7` and `7`. So the export names the cells that it changed, in a column.

Of 104 variants of two sample files, as spreadsheets and people save them, none was misread. Those that were
refused got a message with the line and the cause, or said that the file has no rows. Three ordinary forms are
refused on purpose: exponents, an extra column, and a space after every separator.

## A wrong guess about traffic

Senders and receivers follow the same Zipf law, so balances should only wander. A test of one simulated hour
overdrew an account anyway. When both draws hit one account, only the receiver was drawn again, which makes busy
accounts send slightly more often than they receive. Drawing both again removed the drift.
