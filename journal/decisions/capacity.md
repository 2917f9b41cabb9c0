# Twice the payments

**Decision.** The trie keeps its files and its roots, and a block edits its cached branches in place. The longest chain of calls runs first. No result of a block changed.
That made a call in a block alone about 13% cheaper, where the targets needed about half. **Live validators carry no more than with 0.6.0.** The last sections say what was reached, and what binds now.

## Method

`transfer_blocks` ran blocks of 130,000 calls on 10 million accounts under `marrow-v2`. `blocks headers` read, updated and hashed 20,800 headers of 10 million.
The machine was shared, and its speed changed by half within minutes. So two builds always ran side by side, and each figure is from one such pair unless it says otherwise.

## The roofline

These are core-µs a call, from a profile of the first build on cores that were about half as fast as quiet ones. The floors are estimates for the same cores.

| Part | Before | Floor | Why |
|---|---|---|---|
| Signatures | 4.4 | 3.5 | The library's arithmetic alone |
| The module's own code | 3.4 | 2.4 | It parses each call twice |
| Entering it six times, totals and postings | 2.9 | 1 | |
| The trie: 0.85 headers and 0.07 pages of entries | 9.5 | 3.5 | About 55 blocks of SHA-256 at 30 ns, a read of a file for every third page, and a dozen misses of the processor's caches |
| Planning, settling and the block's maps | 6 | 1.5 | |
| Ids, and the hash of the body | 0.8 | 0.5 | Eight blocks of SHA-256 |
| **Sum** | **27** | **12.4** | |

No function had over 4% of the profile, apart from `memmove`, whose largest caller had 1.6%.

## Each change

| Change | Measured on | Without | With |
|---|---|---|---|
| Branches are edited in place, and keep their forks' summaries encoded | Updating and hashing the headers | 60 ms | 50 ms |
| The cache of pages grows with the blocks | Reading them, in the same pair | 57 ms | 48 ms |
| A branch leaves the cache in the look-up for its edit | Updating, as a multiple of reading, in two pairs | 1.80 and 1.56 | 1.49 and 1.36 |
| The first two, and written headers in one buffer | A call's roots | 6.4 core-µs | 4.5 |
| The longest chain first, and tables of five bytes a key. They were not measured apart, nor from the cache of pages | Reading and running a call | 16.3 core-µs | 15.1 |
| Batches of 8,192 signatures | Signatures | 4.1 core-µs | 3.8 |
| A block is packed for the history on all cores | Not measured | | |

## What it costs

| 20,800 headers a block | Before | After |
|---|---|---|
| Peak memory | 480 MB | 686 MB |
| The first block after a start, in two pairs | 1,110 and 1,101 ms | 1,193 and 974 ms |
| The third and fourth | 316 ms | 384 ms |
| With the files dropped from the page cache every second, as a stand-in for a state that exceeds memory | 330 ms | 353 ms |

So a cold or oversized state gains nothing, and may lose a little. A rival block on the same parent reads again the branches that the first took out of the cache. That was tested, and not timed.
The caches are keyed by where a record is stored, and no place is used twice. So forks, sweeps and crashes cannot make them stale.

## Options

| Option | Verdict |
|---|---|
| Flat headers with a log and a checkpoint, which a spike had shown to be 1.8 times as fast | Not built. It is a second store beside the trie, with its own forks, proofs and recovery. As a bounded cache in front of the trie, it would only move the trie's work into the commit |
| Mapping the files into memory | Not built. A bad sector would be a signal, and a read could no longer be put off |
| [The totals in one entry into the module](../../experiments/audit-in-one-run) | 11.8 core-µs against 11.9 |
| Batches of 1,536 or 16,384 calls, in place of 4,096 | 14.1 and 15.1 core-µs against 14.0 |
| Batches of 16,384 signatures | 4.05 core-µs, against 3.76 for half as many |
| 96 MiB of transactions in a block | Built, and taken out again. No run came near 64 MiB, and every buffer for a peer's message grows with the limit |
| Planning for 80% of the budget | Not built. It gains 7%, and the slowest machine's blocks already reached 87% |

## Wrong guesses

- **That copying branches and laying out hashes were most of an edit.** I expected half, and got a sixth. The rest is spread over a dozen places that each wait for memory.
- **That eight cores would carry what a block's own time suggests.** A live validator also admits, forwards, stores and tries the upgrade, and a block's threads had under a fifth of its processor time.

## The question for separate machines

Do four validators with eight cores each carry 45,000 transfers a second through a migration, and what binds if they do not?
They and their clients need 40 cores, which no single machine here has. The smallest cluster that answers it is four validators and one machine for the clients.

They did not. With 20 million accounts and 45,000 offered, blocks held 129,000 to 153,000 calls, or about 21,000 transfers a second. That run was not judged.
The fastest machine took about 7 µs a call and the slowest 10.5, of which the commit was a quarter. The target needs under 5.

Three times in 20 blocks, three leaders in a row lost their views. The profile pointed at the pool, whose ordering of a long backlog was no part of a leader's estimate.
A leader now starts earlier by what its last offers took, and the pool looks up no id on the state that it is level with.

## On two cores, against 0.6.0

[One run each](runs-from-0.5-to-0.7.md#payments) with 20,000 transfers a second offered carried 9,800 at `d6cb4ba` and 11,900 with 0.6.0. So the aim of 20,000 was missed, and this run shows no gain. The runs had different cores and neighbours, and the cause of the difference was not found.

Headers took 56 to 69 ms, against 67 to 72 with 0.6.0 and 38 to 44 for the peer. That is 1.5 to 1.7 times the peer's time. But 0.6.0 takes only 1.6 to 1.8 times in this benchmark, so most of the fall from the earlier 6.6 is the method of measuring.
On the busy machine, one pair gave 155 ms against the peer's 63, which is 2.5 times.

Side by side and in overload, the median block held 56,000 and 79,000 calls, against 62,000 and 80,000 with 0.6.0. A call's execution took 12.3 and 9.4 µs against 11.6 and 10.5, and its commit 4.4 and 2.4 against 2.4 and 2.2.
Since 0.6.0 a call has also gained postings, and its block is packed. That these took back the gain is likely, and was not measured.
9,000 transfers a second were carried with a p99 of 7.2 s, and all 891,010 writes and 267,330 reads were checked.

A provisional call costs 23% more on `marrow`, against a limit of 15%. Nothing was tried to lower that.

## What binds now

- **Other threads slow the block.** In one two-core profile the cores were idle for half of the time. But a voter took 14 to 24 µs a call while clients sent, and about 12 once they had stopped.
  Admission, the API, the pool and consensus took twice the processor time of the blocks. Keeping more of that out of a block's second is the first thing to try.
- **Signatures.** Without IFMA they are a quarter to a third of a voter's block, and the check at the door costs half as much as the whole block.
- **The commit** is 15 to 25%, and more cores shorten it little.
