# Checking answers

## The problem

Equal roots show that validators agree, and the offline root shows that the sweep equals a one-shot conversion. Neither
shows that a client was told the truth. Every validator runs the same runtime, and the offline migration shares its
conversion, so a conversion that swaps two owners passes both. So does a node that answers from an old block, or accepts a
payment and drops it. Something outside has to know what each answer should have been, at 3,300 writes and 1,000 reads a
second, on 20 million accounts, while nodes die.

The figures below come from one 32-core machine whose load average was between 17 and 100 from other work. Times are upper bounds.

## Replay the chain's order, and search for nothing

A general linearizability checker searches for an order that explains the answers. A ledger publishes its order, and every
read names a height. The judge therefore replays the finalized order on its own books, and checks each read when the books
reach its height. That is linear, and it points at the one answer that is wrong. The published order is not taken on trust:
the results must hash to the header, each header must follow its parent, and every node must show the same header.

A read can be true at its height and still be old. Each request is recorded with the highest block that its node had shown
before it left, and an answer from below that is wrong.

The books are some 200 lines that share no code with the runtimes and know nothing of layouts. They were written with the
runtimes' rules in view, so they catch conversion, storage and serving bugs, and not a rule that both got wrong.

## Judge a record afterwards

| Option | For | Against |
|---|---|---|
| Check while sending | Fails at once | Reads arrive before and after their block, so the books need versions. The checker competes with the nodes whose time it measures |
| Record, then judge (chosen) | A pure function: testable with planted bugs, reusable under faults, repeatable from the file | The verdict waits for the end, and memory grows with the length of the run |

Only the second was built. A record of 853,000 transactions and 256,000 reads was 706 MB, and judging it took 7.3 s and 426 MiB.
An hour at the standard rate projects to about 9 GB on disk and 6 GiB of memory, so a run of many hours would need
the judge to work in windows.

## Starting balances only for what was touched

The plan was to load every row into compact tables before the run. Judging afterwards made that needless: by then the set of
touched items is known, and each is looked up in the snapshot.

| Option | 1 million accounts | Grows with |
|---|---|---|
| Export every row | 2.0 million rows; 1.7 s and 14 core-seconds to produce, before parsing or storing any | The ledger |
| Look up what was touched (chosen) | 382,000 rows after 260 s of standard traffic | The traffic |

At this size the export is cheap, and would have done. The look-ups won because they cost the same on a ledger of any size, and
because their rows fit in the record, which can then be judged without the snapshot. The price is that starting rows come
through the snapshot's own `query`. From a genesis folder that is v1, with no conversion involved.

## Others' transactions

A block may hold ids that the run did not send. Marking their accounts as unknown was the first idea, but results do not name
accounts, and under Zipf traffic every busy account would be unknown after one block. So the run fetches the block's body and the
books apply those calls too. The same path lets a run start from an old snapshot. Only a call that the books cannot parse makes its
accounts unknown, and what then goes unchecked is counted in the report.

## What counts as lost, and as latency

If the load resent everything that was slow, a node that drops accepted transactions would never be caught. It resends only after a
refusal, a silence, or an outage of the node that accepted. Anything else that was accepted must run before it expires.

Latency runs from the scheduled send, so a stalled node cannot hide its delay by slowing the sender. It ends when the first node shows the
block. A client that waits on a slower node sees a little more.

## What went wrong

- **Retries made an overload worse.** Each refused batch went round all four nodes every second. When the machine could not keep up,
  the record of the retries alone reached 1.05 GB in five minutes, against 0.33 GB of transactions. With a rest that doubles, a later and
  milder overload left 0.11 GB against 0.37 GB.
- **The end of a run had a race.** The last transactions left the open set just before their block was marked as recorded. One test run on
  two starved cores failed as its load ended. Its message was lost and twelve repeats passed, so this race is the likely cause and not a proven one.
- **A starved machine fails the demo, and rightly.** Three runs of a million accounts at load averages of 60 to 100 had 6 to 20 blocks over
  budget, and full pools refused 18% to 69% of the writes at least once. All 2.7 million still became final, and every answer was right.
  The two runs at lower load passed.
- **The first run found a stall in the node.** One validator of a new network refused clients for exactly 60 s: a request sent before
  its peer had connected waited out a timeout meant for large answers.

## The first demo runs

These runs had 4 validators, on a 32-core machine that was busy with other work, so their times are upper bounds. In each,
the roots agreed, the offline root matched, and no answer was wrong or lost. The engine and the store have changed since;
[performance.md](../../docs/reference/performance.md) has the current figures.

| Run | Load average | Migration | Longest block | Over budget | Finality p99 before, during | Refused writes |
|---|---|---|---|---|---|---|
| `taskset -c 0,1 stepwise demo` (2m 31s in all) | 17 to 47 | 37 blocks | 501 ms | 0 | 3.5 s, 3.4 s | 0 |
| 1 million imported accounts, `--genesis --keys` | 17 to 47 | 6 blocks | 1,477 ms | 0 | 7.0 s, 7.2 s | 0 |
| `--accounts 1000000` | 31 to 53 | 17 blocks | 1,910 ms | 0 | 7.3 s, 7.7 s | 0 |
| `--accounts 1000000`, machine overloaded | about 90 | 32 blocks | 3,113 ms | 7 | 8.3 s, 41 s | 27% |

## Planted bugs

`crates/testing/lab/src/judge/tests/` alters an honest record, and demands that the matching check fails and no other.

| Promise | Planted |
|---|---|
| 1 | An accepted transaction dropped; one run twice; a final one later called unknown, expired, failed or in another block; a shown block gone or replaced |
| 2 | One bit of one node's root |
| 3 | Code a block early, a block late, never, with another hash, after a cancellation, and reverted |
| 4 | A block 0.1 ms over; reads true at another height, stale, or wrong in owner, memo or currency; an overdraft that succeeds; a valid transfer that fails or is rejected |
| 5 | An item counted twice; a finish with an item left; a counter that goes back |

`crates/tools/cli/tests/devnet/faults.rs` also enacts a module that reverses every owner's key on real validators. Holdings are unchanged and
all roots agree, and the books catch it.

## What 0.7.0 excuses

The report's `excused` field counts what would otherwise have failed the run:

| Kind | Counts |
|---|---|
| `paused_blocks` | Blocks that exceeded the budget only by the length of a pause. At one height, this excuses fewer than a third of the nodes |
| `restaged_blocks` | Blocks that exceeded the budget only by their wait for staging, on a node that was catching up |
| `skipped_in_fault`, `skipped_in_silence` | Blocks that a node did not show or time during a fault, or from 10 blocks before a silence until 50 after it |
| `on_parked_account` | Transactions that never ran because `load` found their account or hold parked, which means that its conversion failed |
| `of_removed_member`, `expired_under_hold`, `refused_under_hold` | Transactions that never ran because the operators removed their signer or held such calls |
