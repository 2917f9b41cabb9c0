# Twice the payments

**Decision.** The trie keeps its files and its roots, and a block edits its cached branches in place. The longest chain of calls runs first. No result of a block changed.
That made a call in a block alone about 13% cheaper, where the targets needed about half. [The pool also waits for a large block, and signatures fill its gaps](#the-gaps-in-a-block). That gained a tenth in one experiment, but **no run shows that live validators carry more than with 0.6.0.**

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

[One run each](../runs/runs-from-0.5-to-0.7.md#payments) with 20,000 transfers a second offered carried 9,800 at `d6cb4ba` and 11,900 with 0.6.0. So the aim of 20,000 was missed, and this run shows no gain. The runs had different cores and neighbours, and the cause of the difference was not found.

Headers took 56 to 69 ms, against 67 to 72 with 0.6.0 and 38 to 44 for the peer. That is 1.5 to 1.7 times the peer's time. But 0.6.0 takes only 1.6 to 1.8 times in this benchmark, so most of the fall from the earlier 6.6 is the method of measuring.
On the busy machine, one pair gave 155 ms against the peer's 63, which is 2.5 times.

Side by side and in overload, the median block held 56,000 and 79,000 calls, against 62,000 and 80,000 with 0.6.0. A call's execution took 12.3 and 9.4 µs against 11.6 and 10.5, and its commit 4.4 and 2.4 against 2.4 and 2.2.
Since 0.6.0 a call has also gained postings, and its block is packed. That these took back the gain is likely, and was not measured.
9,000 transfers a second were carried with a p99 of 7.2 s, and all 891,010 writes and 267,330 reads were checked.

A provisional call costs 23% more on `marrow`, against a limit of 15%. Nothing was tried to lower that.

## The gaps in a block

The next attempt timed live validators. Three networks ran side by side with 13,000 transfers a second offered, and each case ran three times, once on each set of cores. The runs were not judged.
Signatures took half as long as the calls, so that machine probably lacked AVX-512 IFMA. [The switches](../../experiments/two-core-blocks) were added one by one.

| Case | A voter's wall µs a call | Of that, signatures | Transfers carried a second |
|---|---|---|---|
| As before | 18.5, 14.9, 16.3 | 5.0, 4.2, 4.3 | 10,600, 13,500, 12,500 |
| Free heap is touched between blocks | 16.9, 16.5, 15.2 | 4.5, 4.7, 4.3 | 11,600, 12,800, 13,700 |
| That, and the pool waits for a large block | 16.2, 15.5, 15.4 | 4.3, 4.4, 4.4 | 12,200, 12,900, 13,100 |
| **Those two, and an idle thread checks signatures** | 14.0, 13.6, 12.5 | 3.1, 3.3, 2.8 | 14,000, 12,900, 14,700 |
| Those two, and calls run one after another | 17.3, 14.9, 16.2 | 4.4, 4.4, 4.3 | 12,700, 13,600, 11,700 |

**I expected the wait to gain a fifth, and alone it gained no more than the noise.** A block's threads leave about a sixth of two cores idle, and the pool's work had probably gone into those gaps.
So the belief that two cores have no idle time was wrong too. The wait empties the gaps, and the idle thread fills them with work that the budget counts. That thread was not measured without the wait.

It costs a client up to 1.5 s for its 202, on a validator whose blocks take over a third of the budget. The payment makes the same block. With blocks under 4.5 s it might not, so there the pool never waits.

### The release candidate

These three rounds ran the node code of `ce8c239c` on a fresh machine, which had no IFMA. Each had three networks side by side, with `capacity.py --warm-blocks 8 --blocks 6`.

| Offered | A voter's median block | Its wall µs a call | Carried a second | Median block's p99 |
|---|---|---|---|---|
| 12,000 | 76,738, 84,601 and 82,417 calls | 16.5, 14.6, 16.2 | 11,756, 12,426, 12,481 | 58, 8.2 and 56 s |
| 16,000, not judged | 71,925, cut, 79,080 | 18.3, cut, 17.8 | | |
| 16,000 to 0.6.0, not judged | Cut, cut, 79,537 | Cut, cut, 17.3 | | |

At 12,000 every payment ran, every answer was checked, and no block overran. The backlog of a new chain's small first blocks cleared in only one run.
My time limit was too short, and cut three of the other six runs. **The one whole pair shows the two releases as equal.** So it repeats neither the earlier regression nor the experiment's gain, and 14.6 to 16.5 µs is also slower than the experiment's 12.5 to 14.0.
The wait and the idle thread need another paired run. If that shows no gain, the wait should go.

In the same rounds a provisional call on 200,000 `marrow` accounts cost 24%, 22% and 7% more, and a conversion 14%, 15% and 5%. Nothing was tried: the check reverts, audits and converts each written record, and that gas is part of a block's result.

## The planner has no slack

Full blocks take the slowest validator 60 to 66% of its budget, which looked wasteful. So I replayed 600 blocks of the slower cloud machines from two bad days, and asked what each would have taken had it been full.

| A call is taken to cost | Mean percent of the budget | 99th percentile | Overruns |
|---|---|---|---|
| **The second highest of 12 blocks, for running and for the commit** | 59 | 97 | 3 |
| The second highest of their sum | 60 | 97 | 4 |
| 93% of that, and the median at least | 63 | 102 | 8 |
| 88% of it | 65 | 105 | 10 |

A tenth more calls would triple the overruns. The margin is what those machines' noise needs, and it stays.

## What binds now

- **The work itself.** A voter spends about 25 core-µs on a call, and 20,000 transfers a second allow 20 at the planner's margin. No function has a large share.
- **Signatures.** Without IFMA they are still a fifth of a voter's block. Sending each call to all validators would take them out of live blocks, but not out of replayed ones, and traffic would grow with the square of the network.
- **Uneven hosts.** In one payday the same block took 313 ms on the fastest machine and 1,026 ms on the slowest. While it ran there, its threads had about 55% of the samples, the test network's tunnel 20%, and the API 8%.
