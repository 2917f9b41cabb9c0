# A thousand validators

## The problem

The product had run on 56 validators, and the consensus library alone on 1,000. A run that large is expensive, so we first read our
own code and worked out each cost at n = 1,000, where f = 333 and a quorum is 667. Sizes below are arithmetic unless they say
"measured". [A later entry](../runs/thousand-validators-again.md) has the run of 0.7.0.

## What would have broken

### Catching up would not have ended

A node stops fetching once over a third of its peers say that no block follows. It asked them one after another: 334 round trips,
or 33 s at 100 ms each. A block comes every 6 s, so some peer always has a new one first, and the count starts again. A restarted
validator would have followed the chain for ever without answering a client. With 56 validators the same loop took 19 round trips.

| Option | Requests | Round trips | Why not |
|---|---|---|---|
| One at a time | 334 | 334 (measured: 3.34 s at 10 ms) | The above |
| Believe a sample of 16 | 16 | 16 | Peers are ranked by their record, so liars can put themselves first |
| Ask all at once | 999 | 1 | When a block does follow, 999 send it |
| **Ask two more for each "no"** | Under 500, or 1 if a block follows | Under 10 (measured) | |

Two smaller faults lay beside it. Peers were tried in the genesis document's order, where neighbours share a site, so a cut-off
region was 250 timeouts in a row. They are now tried in the order of their keys. And a node waiting for a quorum asked every
connected peer for its tip five times a second, which is up to 3 million requests a second at a common start. It now waits until a
quorum is connected, and pauses 2 ms a validator between rounds.

### Runs of dead leaders

The library skips a leader that has been silent for longer than a whole view: 13 s, or 20 s at 1,000. Until then each dead leader
costs its deadline, and after two the deadlines grow.

A live leader has a reason to speak just before its view: it passes on the previous view's certificate. So we give up a view if its
leader is disconnected, or has said nothing about the view before by a short while after we entered it. That needs no new message,
and 0.1.0 nodes send the same certificate. Giving up a view is always safe. So that a congested network cannot skip every leader,
the rule fires at most 8 times between two final blocks.

| How late one block is (measured in simulated time, one-way delays of 10 to 105 ms) | Before | After |
|---|---|---|
| A leader killed as its turn begins, with 0.5, 1.5 or 2 s of work | 1.3, 2.4, 2.8 s | Under 0.1 s |
| 4 leaders in a row killed, of 13 | 16.1 s | 0.7 s |
| The same 4 frozen, which closes no connection | Not run | 1.3 s |

A leader that freezes after it has spoken still costs its deadline. Shortening the library's own limit was not possible: it must
exceed the view's deadlines.

### Two of five messages were redundant

Everyone sent both certificates to everyone, although nearly all build them from the votes. We now send each to 8 peers. The earlier
experiment used 8 fixed peers, who can all be dead or across a partition. Ours are drawn each time from those connected. A validator
that sends a certificate again, which the library does only in a stalled view, sends it to all. So a chain that needs a straggler
reaches it exactly as before.

| 250 validators at 50 transfers a second (measured, one run of 10 blocks each) | CPU a block | Sent a block |
|---|---|---|
| To everyone (`FAN_OUT` in `relay.rs` set above n) | 164 ms | 552 kB |
| **To 8** | 145 ms | 441 kB |

The test of a straggler shows that it recovers, but not which of the two rules reached it.

We did not aggregate votes. A tree of aggregators would remove two of the remaining three messages, but it adds two wide-area hops,
needs a fallback for dead aggregators, and hides the single votes that [coming back](coming-back.md) uses as evidence. The mesh
measured under 0.4 s of a core a block at 1,000, light traffic included, which is 6% of a core at 6 s blocks.

### A fair inbox

One queue served all peers of a link. Equal fixed shares would be 32 kB each at 1,000, which is less than one message. Taking
peers in turn would let a 4 MiB message count the same as a 200-byte one. We use self-clocked fair queueing: one sorted map, read from
the front and trimmed from the back.

A leader also made one blocking call for each forwarded batch, one after another. A thousand nodes send up to 10,000 a second, and a
change of thread takes milliseconds on a busy core. One call now takes up to 256. We did not measure the old limit.

## The first run at 1,000 made no block

With all of the above (`e00c5c8`), 1,000 validators on 52 two-core machines made no block in 5 minutes. 95% stayed "syncing" with
997 peers. A node needed 666 tips, each within 5 s, and asked everyone again 2 s after falling short. Roll calls repeated every 4 s.
The machines' links were saturated, so answers came too late to count, and the repeats kept them so. Our arithmetic had compared
each of those loops with a block's traffic on machines that keep up. It had not asked what happens once they do not.

| Change | Commit |
|---|---|
| A peer has 60 ms for each peer to answer, so 60 s. Roll calls back off. Repeats and pings slow down with the block time | `2324024` |
| No roll call before a quorum is connected, nor while a node that knows its bound is still catching up | `22b3eb0` |
| Silent peers no longer count towards how many are asked at once, or the longer patience would have stalled that question | `22b3eb0` |

The second run had both commits, and 55 machines. Its first block came after 75 s, and it went through the upgrade.
We did not try them apart. `crates/node/chain/tests/chain/blocks.rs` asks 999 peers over a line of 30 answers a second: with the old
patience it hears 150 of the 666. `crates/node/consensus/src/comeback/tests.rs` times the calls of one validator of 500 that
nobody answers, and sees none before a quorum is connected. No test covers the silence of a validator that is still catching up.

## 1,000 validators on a small state

One run of `22b3eb0`, on 55 two-core AMD EPYC virtual machines with 8 GiB each: **nine validators to a core**, so blocks were 18 s
and the budget 6 s. The machines were in the four regions of [wide-area.md](../../docs/reference/wide-area.md#method), with its delays and 60,000-byte
packets. The state was 20,000 accounts, and the migration was held to 2,000
items a block. `load` sent 17 transfers a second through 112 of the validators.

| Measure | Result |
|---|---|
| Start | First block 75 s after the processes began |
| Roots | One at each of 44 heights, on all 1,000 (`digest --compare`) |
| Upgrade | All 1,000 reported ready, and enacted it at height 21. It finished at 42 with the offline root (`verify`) |
| Answers | 12,258 writes, all final, and 3,821 reads. None lost or wrong |
| Block interval without a fault | 15.8 to 19.6 s, on one node |
| Finality, 99th percentile | 27 s before the migration, and 92 s during it, faults included |
| Budget | **Missed** in 6 blocks: 156 of 42,757 times over all nodes. Median 1.5 s, 99th percentile 4.8 s, worst 11.3 s |
| 100 killed for 60 s, in mid-migration | Longest interval 21.0 s. All had caught up 34 s after their start |
| A region of 272 cut off for 110 s | Longest interval 27.1 s. All 272 had stopped answering, and had caught up 51 s after healing |
| Most memory on one of the 112 | 366 MiB |

## Smaller networks

These validators shared cores too, so the runs show that the answers are right, and not that blocks keep their budget.

| Run | Result |
|---|---|
| 150 on one 8-core machine: `demo --validators 150 --accounts 20000 --rate 100 --items-per-block 10000 --block-time 6s` | One root at each of 41 heights, the offline root, nothing lost or wrong. 3 blocks passed the budget. Blocks held about 500 transactions, fewer than were offered, so the wait grew to 106 s |
| 250 on three such machines, through an upgrade at 50 transfers a second | One root at each of 91 heights, enactment at 60 on all, the offline root, nothing lost or wrong. 9 blocks passed the budget on some node |
| During it, 25 killed for 40 s | No interval over 6.7 s. All had caught up 15 s after their start |
| Then 62 frozen for 40 s | No interval over 6.6 s. All had caught up 7 s after thawing |
| Then all 250 stopped and started | A new block 24 s after the start. 171 reads were given up meanwhile |
| 500 on one 32-core machine, three runs | All ready 55 to 59 s after `devnet up`. 50 that were killed were ready again in 8 to 10 s |

Each fault of the 250 was tried once, shortly before `e00c5c8`, with no delay between machines. Intervals are one node's.

## 1,000 validators on the full state

[Its figures are below](#the-run-of-1000). It needed no change to the code.

Disk set the shape: a validator may take 4.4 GB and a machine had 32, so five to a machine and 200 machines. We could afford 1,200 cores for
about 35 minutes, or 1,600 for 26, and starting and collecting take about ten of them either way. We took 1,200.

A trial with 20 validators on four 5-core machines carried 16,000 to 20,000 calls a block, with the sweep at one step. That would have
been 90 minutes for the migration. So the large run was first offered 3,000 transfers a second for about 90 s, to find what it could carry, and
then migrated under 500.

| Calls in a block | Steps beside them |
|---|---|
| 6,100 to 6,500 | 1 |
| 3,300 | 7 among headers, 9 among holds |

We guessed that a little over a core each would give the trial's rate. It gave under half: the median validator took 549 ms to execute 8,012 calls. The machine was
mostly idle, so the likely cause is that the vote storm and its tunnel take the cores in just that half second. We did not profile it. Aggregating votes would then
help the rate, although the mesh does not limit the interval. More cores for each validator would too, and that is how a real network is built.

The offer lasted too long for what it had to show. Its backlog took 27 more blocks to drain, and held the sweep at one step for the first three after H.

## What held

| Part | At 1,000 |
|---|---|
| Readiness reports | About 110 kB and 1,000 signature checks, in a block's share of 3 MiB and 2,048 messages |
| The `System` record | 33 kB, or 237 kB if every validator names an obstacle, of 4 MiB allowed. It stays so after the upgrade |
| Pace reports | Three from each node a block. They now go to the next three leaders that are connected |
| Checking a roll call's answers | 2 kB from each peer. Only a certificate that is news is verified |
| Proofs of possession | 2 s of a core. They were checked twice, the second time on the node's main task |
| Dialling | 500 dials 20 ms apart, but the other 500 dial in, so a quorum is connected after about 4 s |
| A state sync | 8 peers, whatever n is |

With 500 validators on one 32-core machine, all were ready in 56 s, against 94 s at 0.1.0 (measured, medians of three). That compares
whole commits, so other changes count too. Loopback hides the first fault above: 0.1.0 brought 50 killed validators back in 12 s, and
the new code in 10.

## Wrong guesses

- We expected readiness to break, since every validator reports. It did not. We passed the roll call as cheap, and it was part of a storm.
- 500 validators over loopback on one machine showed neither fatal fault. One needs distance, and the other saturated links.
- 150 validators seemed to fit in 32 GB, from the 33 MiB of an idle one's consensus. Each took 200 MB, and the kernel ended the run.
  Without huge pages in the allocator, each held 64 MB of its own at a similar point.
- With 19 validators to a core, the machine was half idle and blocks still shrank to their floor of 500 transfers. All validators
  execute at the same moment, and the pace counts wall time.

## What 0.5.0 added

We read each new message for its cost to one validator, and then ran 60 and 250 at 50 transfers a second. Nothing grows faster than the number of peers, so nothing was changed.

| Added | One validator sends, a block | Its work |
|---|---|---|
| Clock readings | One to each peer | A sort of all readings, about ten times a second |
| Pace and staging reports | Two each to 64 coming leaders at most | One look-up for each that it hears |
| Protocol adverts | Under 20, since their period grows with the peers | A pass over the peers, four times a block |
| Names in the status | Nothing | One look-up for each validator, when asked |

| One run each | 60 validators | 250 | Each further peer |
|---|---|---|---|
| Sent a block: 0.2.0; 0.5.0 | 271; 282 kB | 441; 460 kB | 0.89; 0.93 kB |
| Processor time a block | 94; 161 ms | 145; 285 ms | 0.27; 0.65 ms |

The times do not compare: 0.2.0 ran on three machines, and 0.5.0 on one other. We did not run the two side by side, so a part of that rise may be real.

## The figures of 0.2.0

### What one validator needs

| Validators | Load | Connections | Peak memory, MiB | CPU a block, ms | Sent a block, kB |
|---|---|---|---|---|---|
| 4 | 50 transfers a second | 3 | 101 | 198 | 129 |
| 60, on 0.5.0 | The same | 59 | 143 | 161 | 282 |
| 250, on 0.5.0 | The same | 249 | 163 | 285 | 460 |
| 500 | None | 499 | 163 | 294 | 431 |
| 1,000 | 17 transfers a second, which fill an 18 s block as much | 999 | 266 | About 365 | About 1,070 |
| 1,000 | 1,100 transfers a second, on 20 million accounts | 999 | 697 | 998 | 5,532 |
| 1,000 | 500 transfers a second, while those migrate | 999 | 913 | 1,341 | 3,060 |

Each figure is the median over the validators. They receive as much as they send: up to three times the block, plus about 0.9 kB
for each peer. With 4 validators, each served a quarter of the clients on a machine that was otherwise idle, so that
row's CPU does not compare with the others.

The first row is one run of 10 blocks of 6 s, on 20,000 accounts, at `e00c5c8`, on 8-core AMD EPYC virtual machines. The next two are one run each of 6 such blocks,
with all validators on one 32-core machine, over loopback. The fourth is the middle of three runs of 2 blocks
of 12 s at `d5f4b67`, over loopback on one 32-core machine. The fifth is 5 blocks at `22b3eb0` on 55 two-core machines, and the middle of their
medians. The last two are 4 and 10 blocks of [the run below](#the-run-of-1000), on 142 and 333 of its validators. CPU is the process's own, without the kernel's work for it elsewhere.

### The run of 1,000

One run, from authorization to the verified finish. **Every promise held at 6 s blocks, but at 500 transfers a
second and not 3,000.** Each validator was its own process with its own copy of the 20 million `standin` accounts. Five shared each of
200 AMD EPYC virtual machines with 6 cores and 24 GiB, set up as in [deploy.md](../../docs/operate/deploy.md) with `--cores 2`. The machines were in the four regions of
[wide-area.md](../../docs/reference/wide-area.md), with its delays and 60,000-byte packets, which flatter latency. `load` used 100 of the validators.

| Measure | Result |
|---|---|
| Roots | One at each of 213 heights, on all 1,000 (`digest --compare`) |
| Upgrade | All 1,000 reported ready, and enacted it at height 43. It finished at 209 with the offline root (`verify`) |
| Enactment to finish | 1,005 s, at 240,000 items a block |
| Answers | 835,114 writes, all final, and 250,560 reads. None lost or wrong |
| Block interval, by the blocks' stamps | 6.0 s, but for one of 8.0 s |
| Budget | Kept in all 212,969 times on record. Median 782 ms, 99th percentile 1,292, slowest 1,966 |
| Finality in the migration, 99th percentile | 7.8 s with the faults, and 7.1 s in the median block |
| Most transactions a block | About 7,200, or **1,100 transfers a second**, when 3,000 were offered before the enactment. That backlog's finality was 166 s at the 99th percentile |
| A validator's peak memory | 1.1 GiB |

| Fault, in mid-migration | Longest interval | All served and voted, after the repair |
|---|---|---|
| One machine's five killed for 20 s, twice | 6.0 s | Within 20 s |
| 100 killed at once for 60 s | 6.0 s | Within 25 s |
| A region of 250 cut off for 100 s | 8.0 s | Within 30 s. All 250 had stopped answering. A payment sent to one waited up to 39 s |
| One disk emptied, but for its keys and settings | 6.0 s | Within 95 s |

Processor time inside the 2 s limits the rate. A validator had 1.2 cores, and all five on a machine execute a block at the same moment, which is also
when its 15,000 shards and votes arrive. A call then took about 70 µs, against 20 on a follower with cores to itself, although the machine that we sampled was 70% idle over a whole slot.
With 20 validators on like machines it took about 35 µs, and they carried about 2,500 transfers a second.

## 250 validators on 0.5.0

One run of `8b97e4d` had five validators on each of 50 six-core machines, 20 million accounts and no fault. H to F took 210 s, `verify` passed, and the median and slowest block times were 818 and 1,567 ms.
The median block held 17,800 of the 19,800 calls offered. A call cost as much as among 60 for each core, so nothing in the block grew with the network.
The blocks were smaller than the traffic because the lowest of 250 noisy reports sets them: the median validator used 41% of its budget, and the slowest of each block about 65%.
The sweep ran at the bound for a full block, an eighth of what the others staged, and they threw away about 100 ms of adopted steps in each block.

The report of `load` was lost with its machine before it had been copied, so the clients' answers have no verdict. 1,000 validators were not run: the machine time that was left
did not cover both that and the check of faults.
