# What held payments back outside the block

**Decision.** A leader adds the calls that arrive while it builds, and shows its block early. Signatures are checked on cores that the calls leave idle, and not
again if the pool has checked them. A node with no backlog of its own reads an overload from the blocks. No block's validity or result changed.

## The problem

Four 8-core validators carried 10,000 transfers a second while migrating, though a block alone ran far faster. So we logged the time of each stage on live validators.

A payment that just misses a block waits a slot, and then for everything between the next leader's cut and finality. With a backlog, that was, for 35,000 calls on two busy cores:

| Stage | Milliseconds |
|---|---|
| Ordering the pool, and building | 860 |
| **The leader asleep until the slot** | 1,140 |
| Coding, sending and decoding | 120 |
| A voter running the block | 1,250 |
| Votes, and the history's write | 140 |

The leader's estimate took every waiting call, even those that could not fit, at a voter's second highest cost.

The migration's limit was another. In one run the enactment block's commit took 974 ms against 180, and the pace then cut the next blocks from a room of 150,000 calls to 68,000.
The pace now keeps what commits have cost across an enactment.

## What each change gained

One run each, on a quiet 32-core EPYC without AVX-512 IFMA, with four validators that shared its disk, 10 million accounts and standard traffic. Every answer was checked.
One build had a switch for each change, and the pairs on two cores ran side by side.

| Change | Case | Without | With |
|---|---|---|---|
| Late calls, and showing early | 8,000 transfers a second on 2 cores: the median block's finality p99 | 7.96 s | 7.59 s |
| That, and skipping known signatures | 3,000 on 2 cores: the same | 6.66 s | 6.50 s |
| The same | The process's core µs a call | 66.6 | 64.9 |
| Signatures on idle cores, and skipping | 20,000 on 6 cores: a voter's wait for signatures | 320 to 380 ms | 0 to 110 ms |
| The same | A voter's whole block, in µs a call | 7.8 to 8.3 | 7.6 to 10.3; 6.8 to 7.6 in a later run at 19,000 |

The first run with idle cores was also the first on that machine, and its coding and commits were up to twice as slow as in the others. So it shows no gain, and the later run, which
shows about an eighth, is not a pair. Running the calls takes a quarter longer beside the checks, probably because two virtual cores share a real one. Both rows "without" already limit the estimate to what fits.

With all of it, and the store's and the engine's changes of that day, the same machine gave:

| Four validators with | Offered | Result |
|---|---|---|
| 6 cores each, through a migration | 19,000 a second | Every block's p99 7.1 to 7.8 s, none refused |
| 6 cores each | 45,000 a second | Blocks of 210,000 to 270,000 calls, so about 35,000 a second, with a growing backlog |
| 2 cores each | 8,000 a second | Every block's p99 7.1 to 8.3 s, none refused |

## Options

| Option | Verdict |
|---|---|
| A tighter estimate of the building time | Not built. A proposal that is 0.6 s late loses its view, and building varies by more than that on a busy host |
| The leader waits inside its job for more calls | Not built. Staging stands still during a job, and a simulation runs a job in one instant |
| **Late batches that are never waited for, and an early proposal** | The estimate can stay cautious. Only the leader can leave a view before its stamp, so only its deadline had to move |
| Send the candidates ahead, so that voters run them beside the leader | Not built. It would save a block's time, but the leader would send the whole block to everyone |
| Forward to everyone, who check signatures between blocks | Not built. It removes no work, and only moves it out of the budget's sight |
| Signatures on the block's own threads | Not built. The thread that settles calls would steal a batch of 50 ms |
| **Signatures on threads of idle priority** | The block never waits for them, and checks again what they have not finished. Two cores [got such a thread later](capacity.md#the-gaps-in-a-block) |
| A faster library without IFMA | None that we had: the wide one's portable code is slower, and curve25519-dalek already uses AVX2. We did not search further |

Smaller things were not timed apart. A received body is hashed as it came, and not encoded again. A block that took over 0.75 s to run had counted as late, so every node sent its whole pool
to the next leader just then.

Late batches and a change to the engine crossed: it numbered a block's accounts once for each run of calls. For a minute the main branch built wrong blocks, which voters would have refused.

## Where a call's time still goes

At 3,000 transfers a second on two cores without IFMA, in core µs a call:

| Part | Now | Floor |
|---|---|---|
| The block's threads | 27.5 | About 14 with IFMA |
| Reads and submissions | 14.4 | Not found. It is 170 µs for each request, and no function has over a sixteenth of it: each meets cold caches |
| The door's and the leader's signatures, consensus, the pool | 22.7 | An idle validator takes 3.7 of it, in timers |

The goal of 45 is not met. The wide library at the door would save about 4 with IFMA, by projection, and [stays away from strangers' input](../runs/dependencies-runtime.md#should-a-ledger-trust-the-alpha-signature-library).

## Accepted, and then expired

Among 60 validators with faults, 3,456 accepted payments expired in an overload. A node measures its share from its own backlog, and one that has restarted has none. It then has room
for almost four whole blocks, and every refused client finds it. That this was the cause there is our reading. `sim/tests/nodes/overload.rs` lets clients reach half of 16 nodes only late: 173 of 2,661 expired, and now none.

The signal is that most of a block's transactions are old. Whether a block is full would be simpler, but a node that is catching up knows only its own capacity. We first also required a block of a
quarter of that capacity, and the test's blocks, of 23%, showed that too strict. It is now an eighth. A client that always signs near expiries looks the same, and costs idle nodes a slow start of a few blocks.

A node whose own few transactions keep running promptly still sees no overload, and can be flooded for two blocks.

## The load generator

Offered three times what blocks held, on a busy machine, it sent each refused batch to every node, and took 231 core µs for each call in the chain. It now tries two nodes between rests, and records two refusals of a transaction.
At 45,000 transfers a second on 8 cores it took 92, and kept to its schedule within 0.1 s.

After all four validators were down for 60 s at 3,000 a second, the slowest payment took 72 s, and 5 blocks had a p99 over 10 s. That is one run, on a busy machine with IFMA.
The first block after a restart is made before clients return, so they wait 6 s more.
