# A thousand validators

## The problem

The product had run on 56 validators, and the consensus library alone on 1,000. A run that large is expensive, so we first read our
own code and worked out each cost at n = 1,000, where f = 333 and a quorum is 667. Sizes below are arithmetic unless they say
"measured". [docs/scale.md](../docs/scale.md) has the current figures.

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

The second run had both commits, and 55 machines. Its first block came after 75 s, and [it went through the upgrade](../docs/scale.md#1000-validators).
We did not try them apart. `crates/chain/tests/chain/blocks.rs` asks 999 peers over a line of 30 answers a second: with the old
patience it hears 150 of the 666. `crates/consensus/src/comeback/tests.rs` times the calls of one validator of 500 that
nobody answers, and sees none before a quorum is connected. No test covers the silence of a validator that is still catching up.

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
