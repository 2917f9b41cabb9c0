# The bad day on 60 machines

## The question

On one machine, seven validators take 10 million accounts to `marrow-v2` in 18 s with the new pace, whether or not two are down. That machine has one fast disk,
no distance and equal cores. It cannot answer these:

- Does the pace hold with 60 uneven hosts, when 17 are away and the quorum has only two to spare?
- Do disks of 125 MiB/s bind before the processor does, and does staging delay the commits that share them?
- Can 15 validators return at once within their deadline, over slow links, while the new pool carries doubled traffic?

The smallest cluster that answers them is the target's own: 60 two-core validators, and one machine for the clients. `scripts/benchmarks/bad_day.py` runs it.

## The first run

The build was 3412cdba. Generating the state took the hosts 57 to 95 s, and the one at the median was then stopped for half of the time.

| Measure | Must | Result |
|---|---|---|
| To `marrow-v2` | 90 s | **96 s** |
| The fold | 240 s | 192 s |
| Finality p99 in each | 10 s | 7.7 s; **14.9 s** |
| The slowest block in each | 2 s | 1,311 ms; 1,866 ms |
| The region's return after each | 169 s; 265 s | 51 to 83 s; 70 to 113 s |
| The return of the two that crashed | 91 s | 29 to 36 s |
| The payday | No payment stays out | **120,404 did,** and two validators passed the budget once each, with 2,339 and 2,100 ms |

`verify` passed for both upgrades. No checked answer was wrong or lost. But I ended the validators while the load still waited for the payday's backlog, so its
record was not whole, and 14% of the writes and 23% of the reads went unchecked.

| Finding | Evidence |
|---|---|
| Easing at once cost four blocks, and bought nothing | Steps fell from about 100 a block to 35 for six blocks. The two validators were back in 36 s of 91. A validator now asks only if it would miss its deadline |
| The slow host's processor binds, and not the disks | It staged about 105 of 1,280 steps in a slot, while the others rested |
| The fold's first block took 40% of the calls | The next five cleared that backlog, while the giant account's payments waited up to 29 s |
| **A backlog does not drain** | Under the payday, blocks held 22,000 to 27,000 of 40,000 calls. Afterwards they held 13,000 to 20,500 of 20,000, and waits grew to 210 s. The median host took about 700 ms a block, and the slowest 1,100 to 2,300 ms |

The last is a matter of capacity: the lowest of 60 noisy offers leaves two cores no room above standard traffic. No order of the pool helps with that, and cheaper calls would.
The payday also began 140 s after F, when the region was already back, because its `load` took that long to start. So the target's case is harder than this one.

## The second run

It asks whether the new easing and the cheaper items bring `marrow-v2` under 90 s, and checks every answer. It leaves out the fold and the payday.

The build was fb5e963e, on new machines and new accounts. These hosts were slower, at 50 to 112 s for the state.

It took **90 s**, which meets the must with nothing to spare. All 846,106 writes and 253,857 reads were checked, no block passed 1,399 ms, and `verify` passed.
The region was back in 48 to 70 s of 163, and the two that crashed in 27 s of 91.

I had expected 72 s, and was wrong about the cause. The two still asked to ease, for three blocks, but the slow host went on staging meanwhile, so that cost about one block.
That host spent 1.2 s on each block, and staged for 3.8 core-seconds in each slot from H until two blocks before F. So the number is its work divided by its idle time.
The goal of 45 s needs twice its speed: cheaper items and calls, or pages that it fetches from the others, who rest for half of the time.

## Where the slow host's time goes

The half-speed host has six core-seconds in a slot, and its log explains five. One machine cannot show the rest, since it has no capped disk and no 1,500-byte packets.
Seven two-core validators are the fewest with one away, one crashed and one slow. Two such networks, and one 8-core machine for constant restarts, answer these:

- What does the slow host do while it neither stages nor runs a block?
- Do the fold's first blocks still leave calls waiting, and for how long does the giant account wait?
- Which part of a block passes the budget while an index is built?
- Who slows the sweep and the payments under constant restarts?

The build was 5ea7f540. Each of seven validators answers a seventh of the clients, so the slow host had more to do than among 60. To v2 took **96 and 126 s.** The fold **did not carry the traffic,** and I ended it at 36% after 28 blocks.

| The slow host's six core-seconds | In a slot |
|---|---|
| Staging | 3.1 to 3.7. A quarter is Wasm, and a quarter the kernel, half of that in clearing new pages |
| The block | About 1.0 |
| Admission, forwarding, votes and clients | 1.1 to 1.3 |
| Idle while it may run | Under 0.4 |

**The roofline.** Staging v2 costs that host 46 core-seconds, and it must convert every item itself. At 3.8 a slot that is 13 blocks, or 78 s. With no payments at all it would be 48 s.
So the goal of 45 s needs [items at their floor](../decisions/item-cost.md), and no change of the pace reaches it. The runs lost the rest here:

| Loss | Evidence | Change |
|---|---|---|
| The crashed validator had the sweep ease for three to five blocks | It was back in 26 to 40 s of 91. It took each missed block to fill a slot, where they filled half, and it took itself for slow | It asks later while its replayed blocks average under two thirds of a slot, whatever its speed |
| The slow host rested meanwhile | 5 to 6 core-seconds, at two slots of its own work ahead | It goes as far ahead as the median does |
| A piece that was converted ahead was dropped at each commit | About 3% of a slot, by arithmetic | It is kept |
| The slow host's calls filled its planned time, so it adopted 50 to 60 steps a block | The run of 126 s | None here. It needs cheaper calls |
| At the fold's H, the cache of recent pages grew by 448 MiB | 470 to 500 ms of page faults in H, and up to 420 ms in later blocks. The pace took that for the cost of calls, and the first three blocks held 7,788, 7,403 and 4,097 | The cache counted entries as pages. It now counts accounts |
| Other growth of the heap fell inside blocks | Three to four nodes of each build ran side by side. With a reserve of 256 MiB, H's page faults took 240 to 300 ms on the two that were profiled | The reserve is kept at all times. Before, 128 MiB was touched once |

My first fix for easing only forgot the times from warming, and spent the margin. A third run still took 96 s, although the slow host had staged everything by the thirteenth block.
The machine that crashed really was under 70% of the median, and so asked at once. What matters is whether it gains on the sweep.

| Not built | Why |
|---|---|
| The slow host fetches converted pages | With 1,500-byte packets a node estimated 76 s for a download of the state, so that gains nothing |
| Staging beside blocks and commits | The host is idle for under 7% of the time that it may run |
| Steps may fill a block to 90% | The slow host's calls vary by 30% from block to block, so it would pass its budget |

## The runs for 0.7.0

They ask whether the release holds each row of the target, so they need its 60 validators and one client machine. The same machines run 0.6.0 too.
Validators now keep their data on the machines' own disks. In the first two runs it was on a loop device over those, under the same caps.

Generating the state took the hosts 43 to 105 s, and one with 72 s was stopped for half of the time. Each run had new accounts. Two machines of the absent region were lost, at the ends of the second and third runs, and were replaced. We do not know why.
[The performance page](figures-of-0.7.0-and-0.8.0.md#the-bad-day) has each figure.

| Run | Build | Changes | Result |
|---|---|---|---|
| Control | 0.6.0 | v2 | 12.3% after 126 s, so about 17 minutes. Its answers from H on went unchecked, through a bug of `load` that is fixed |
| 1 | ce8c239c | v2, the fold, v4 | 84, 174 and 414 s. **Four overruns.** All 4,713,661 calls were checked |
| 2 | ce8c239c | v2 | 60 s. **One overrun** |
| 3 | ce8c239c | A provisional v2, 1 s blocks, the return | 60 s with no overrun. **The short blocks failed** |
| 4 | ec82e77, which lets [a sample](../bugs/budget/replay-after-sample.md) end | v2 | 54 s with no overrun |
| 5 | The same | v2, the payday | 84 s with no overrun up to F. **One overrun in the payday** |

`verify` passed for every change, and no answer was wrong. Every validator returned in time, and none used two thirds of its time. **The number counts only if the budget holds, so it does not in runs 1 and 2.**

**The hosts' speed moves the number more than any change did.** The slow host staged v2 in 45 core-seconds in run 1, while another 60 machines ran beside these, and in 36 in run 2.
In both it staged from H - 1 until the last block and never rested, and no block eased. So the pace is at its roofline, and the rest is the cost of items and calls.
The changes were not measured singly, and neither was the move from the loop device.

**Easing still cost run 5 five blocks.** The slow host was fast in it, so the two that crashed gained little on the sweep, and asked when one full block was left. They were back in 40 s of 91.
The sweep does not ask whether finishing would be cheaper for them than easing.

**The payday was easier than the target's.** No payment expired or stayed out, and the slowest waited 123 s. But the script stopped the usual traffic right after the surge.
It goes by the median wait in one node's status, which was already short, and should go by the calls that wait. Blocks then held about 28,000 calls, so the backlog of about 250,000 would have taken some 30 more.
A validator with no fault spent 2,555 ms on the third block after F, for a reason that is not known.

**The fold's p99 is worse than before,** at 22.8 s against 14.9. H and H + 1 held 6,585 and 11,732 calls, on which the slow host spent only 844 and 1,103 ms.
So their leaders were too careful, but we did not find out by which of their two limits. The slow host then allowed 19,000 to 25,000 calls, and the backlog lasted ten blocks. The giant was converted in H + 2.
H was not profiled again after the cache was made smaller.

**At 1 s blocks the chain carried about 2,000 of 3,300 calls a second,** with no fault and before any migration. The upgrade was still provisional, so every call also ran the inverse, and the return served as the migration.
Finality p99 was 50 s, 118,995 payments stayed out, 340 accepted ones expired, and 12 blocks passed 333 ms. The expiries were not traced. I stopped the traffic at 13% of the return, which then finished. So no return ran on a bad day.

## With tiles, one pass and a fixed limit

**The question,** written before the run. [Thirteen validators on one machine](regions-on-one-machine.md) have fast cores, no capped disk and no 1,500-byte packets. They cannot answer these:

- Does the default capacity fit a borrowed two-core host at half speed? Is that host above the minimum machine?
- Do 60 uneven validators keep the budget and a p99 of 10 s without forecasts, and does a backlog fall evenly among 60 pools?
- How long do the trial and H to F take for 20 million accounts, with the cursor bound by the slowest report?

The smallest cluster that answers them is the target's: 60 two-core validators and a client, for one run to `marrow-v2`.

**It missed by more than 0.8.0 did.** The build was f841f8c6, with the splice switched off. Seeding took the hosts 56 to 97 s, all had AVX-512 IFMA, and one with 73 s was the slow host.

| Measure | Must | 0.8.0 | Now |
|---|---|---|---|
| H to F | 45 s | Over 168 s | **Not finished.** It was at 72% after 88 blocks, or about 530 s, when I ended the run |
| Finality p99 in the migration | 10 s | 101 s | **130 s** |
| Block times over 2 s | 0 | 127 of 2,820 | **189 of 6,089.** The worst took 6.0 s |
| Finality p99 before H | 10 s | 24 s | 7.5 s, and no overrun in 2,069 block times |
| The trial | | Incomplete | 17 to 69 s, in a notice of 36 blocks |
| Peak memory | 4 GiB | | **5.7 GiB** |

None of 2,129,521 calls and 638,921 reads was lost, wrong, expired or unchecked, and the roots agreed. The region never returned, and `verify` was not reached.

**The cause, as far as the logs show: the ledger fell out of the page cache.** A machine has 8 GiB. In the migration a node held 5.0 GiB, which left 2.5 GiB of cache for a store of 3.8 GB.

- Blocks then read the disk. On one node, the threads of blocks and of the pool had read 5.2 GB by block 110, and still read 10 MB a second. A call went from 28 µs before H to 84 in the median block, with the processors idle for three quarters of the time.
- Leaders' fuses stopped blocks at about 12,000 of 19,800 calls, so the backlog grew.
- Steps ran ahead until their fuse of 500 ms, which allowed about 7 a block, although validators had staged hundreds. I take it that adopting a step reads the disk too. That was not profiled.

So two designs failed together. Resident tiles hold the headers a second time, beside the page cache, and nothing bounds the heap in a migration. And a step that is timed before the slot ties the pace to the disk, which the splice would not.
I had expected the slow host to be the limit. Before H it took 762 ms for the standard traffic in the median block, against 568 for all. Twice that traffic is the default capacity, so by that rate **neither runs a full block in half the budget.**

[The benchmark on one machine](regions-on-one-machine.md) showed none of this, since it caps neither memory nor disks, and has a quarter of the accounts. It needs both caps before the next run on 60.
