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
