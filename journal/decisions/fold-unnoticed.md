# Start a fold with its giants, and take its census before H

## Why calls took five times as long

At 100 million accounts a block's calls took 190 ms before a fold, and 800 to 1,130 ms in the nine blocks after H. At 10 million they did not.

We ran `upgrade_blocks` on 100 million accounts, with the state in memory and four threads of a busy AMD EPYC virtual machine. Calls took 350 to 450 ms before H, 751 at H, and then 574, 576 and 458.
So the processor explains a factor of two at most. Reading the code then gave three thresholds, each of which lies between the two sizes:

| Above | What happened |
|---|---|
| 6 GiB of state | The sweep to v2 dropped the entries from the page cache, to protect the headers |
| 6 GiB of state | The node did not warm its files before an upgrade |
| 2 GiB of entries | There was no [census](fold-calls.md), so every old account needed its page of entries, even if it had none |

Together they make each old account that a block meets a random read of the device, 9,000 to 15,000 times a block. That fits the figures and their slow recovery. **It is an inference:** we had no disk for that state.
`upgrade_blocks --cold-entries` sets the case up.

| Option | Verdict |
|---|---|
| Only raise the census's limit | It began at H - 1. Reading 6 GB takes eight blocks at 125 MiB/s, in which it would also halve the staging |
| Warm all files at any size | Every account would still read and hash a page, and a state larger than memory would lose its headers |
| Read ahead for the calls in the pool | Only the leader has them all |
| **Start the census early enough, and follow the blocks until H** | Chosen. One pass spares two reads in three and brings the other pages into the cache. Following costs a comparison of two trees in each of those blocks |

There is still no census if the entries take more than 2 GiB and more than the headers, as Marrow's do. There a block's first touch of an old account reads its entries from the device.

One later run at that size had 1,260 ms at H, half of it in the kernel's compaction of memory for huge pages. That machine was short of memory, and we did not find out whether validators meet the same.

## Why the giant's payments waited 30 s

1. A leader could ask for an account only after leaving out a call. So its job began at H + 1.
2. A giant larger than a third of the lookahead was not staged before that.
3. The job kept 1.15 of four cores busy. The core that calls `step` also waited for each small batch's checks, and for each turn's pages.
4. Pools woke the calls only when a final block had finished the job, which cost another block.

| Design | The wait | Verdict |
|---|---|---|
| An author says how partial accumulators merge, and ranges of entries fold on all cores | The job's processor time over the cores | Not built. On two cores it gains nothing over the last row. No released module has a merge, and one that is not associative would make the root depend on the cuts, which the host cannot check |
| A call that needs only the header runs before the entries are done | None for transfers. Holds still wait | Not built. The new header is the result of `finish`, and `marrow-v3`'s counts the holds. The call would need a provisional header and a second author's function to reconcile it. Worse, the fold may yet fail and park the account, and then the outcome has depended on progress |
| Stage the giant before H - 1 | None | The accumulator starts from the header, which every block changes |
| **Open the giants' jobs at H, give the chain of steps a core of its own, and offer their calls to H + 1 too** | The steps alone, from H - 1 on | Chosen. It needs nothing of authors, and no outcome changes |

The first two were compared by reasoning alone. A merge becomes worth building for an account whose steps alone take more than two slots.

In the simulation, a payment sent after H - 1 runs in H if that block can finish the job, and in H + 1 if that one does. Without the offer to H + 1 the second ran in H + 2, which was 0.6.0's earliest.

**What it costs.** A giant that nobody uses is converted first too, but an urged account still goes before it. The search for giants is now protocol, so `Tree::crowded` had to become exact.
It opens only subtrees with a 1,024th of all entries.

## On running nodes

Each is one run of `scripts/benchmarks/migration.py none --validators 4 --cores 1 --rate 1000`, in memory. The clients shared the validators' cores, on a busy machine. No answer was wrong or lost, and no block passed its budget.

| Ledger | The slowest payment | µs a call: before H; in H; in H + 1 | Calls in H, of about 6,700 |
|---|---|---|---|
| 4 million accounts, with a giant of 400,000 entries. `verify` passed | 7.1 s, so no wait | 31; 59; 48 | 5,893 |
| 1 million accounts, with a giant of 2 million | 12.3 s, or two blocks | 22; 34; 27 | 5,164, without the giant's |

**So calls in H still took 1.5 to 1.9 times as long, and H did not take the usual number.** Conversion on access still makes single calls into Wasm, and rewrites a page of entries for each account that has any.
Nothing larger was run on nodes.
