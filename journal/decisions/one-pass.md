# One pass instead of guessing and settling

**Decision.** Each call gets its turn at the accounts that it names, and writes in place. A tally of weights, guards and postings follows close behind. A call that leaves its hints ends
the pass and runs alone. No root, receipt, posting or weight changed under any protocol. [The manual](../../docs/internals/calls.md) has the rules.

**With [tiles](tiles.md), a block is 1.1 to 1.8 times as fast as before, where we needed 1.5 to 2.3. Every target was missed.** The pass alone gains a fifth on eight cores, and on two no more than the noise.

## The problem

[0.8.0](parallel-calls.md) ran each call ahead on guessed bodies. One thread then compared versions, charged, copied every write into the ledger and looked for changes of owner.
On an EPYC that bookkeeping took 2.5 of a call's 17.7 core µs, and eight cores ran the calls only 1.9 times as fast as two. A spike with turns had made a block 1.13 times as fast on two cores, and 1.7 on eight.
It had no leader, migration, registers or fallback.

In a fold on a slow disk, a leader also read for 4,096 calls, found its deadline passed, and kept 250.

## Options

Only the bold ones were built. The others were rejected on the spike's figures, or by argument.

| Question | Option | Verdict |
|---|---|---|
| How does a call get its turn? | It spins, and rests after a long wait | The spike did. A busy process took all of its gain without the rests, and the engine has no clock to rest by |
| | **Whoever ends its last forerunner runs it, or sets its bit among the ready calls** | Nobody waits. Threads take the earliest bits, so the tally can follow. A thread stays with a busy account's chain |
| A turn at what? | Each item | Every entry needs its header, so it frees nothing |
| | **The account** | A call may then read and list entries that it did not name |
| How are accounts numbered? | Sort the whole block's places by key | The spike did. A leader would read for all its candidates before it had weighed any |
| | **A table by id, a batch at a time. Each thread sorts and reads a share** | The numbering is serial, and the largest such part that is left |
| What of a call that strays, or does not fit? | Keep the old executor for it | Two executors |
| | Undo only the calls that depend on it | That is guessing and settling again |
| | **Undo all later calls, run it alone, and back off after short passes** | The same code runs a call in its turn and alone. A block full of such calls runs at the speed of one core |
| When are guards judged? | Before the call writes, in a turn at the whole block | Every payment of `marrow-v4.1` has a guard, so all would queue |
| | **In the tally. A guard that has failed is expected to fail again** | Without the expectation, a member at its limit would end a pass with each payment |

Each account has a lock, which turns keep free of waiting. So the pass has no unsafe code.

## Figures

```sh
transfer_blocks make V2 KEYS blocks 20000 12 5 && MIMALLOC_PURGE_DELAY=-1 transfer_blocks run V2 blocks 2
```

That is a follower's whole block on 20 million `standin` accounts under protocol 5, with files in memory. *Before* is 0.8.0's executor and store, built from the commit before this work.
The builds were incremental, and took turns on a 2.8 GHz Xeon. They had their own cores, but the machine's load was 50 to 200 on 32, so equal runs differ by a fifth and once by double.
**Time these again on a quiet machine.** The figures are wall µs a call, and each gain is between medians. The pass alone is one run, of its first version.

| Block | Before | Pass alone | Pass and tiles | Gain | Needed |
|---|---|---|---|---|---|
| 3,300 calls, two cores | 28.5, 25.2, 27.7 | 25.7 | 20.1, 19.8, 20.9 | 1.37 | 1.8 |
| 20,000 | 22.7, 22.5, 19.6 | 18.5, and 22.0 earlier | 14.3, 13.7, 15.1 | 1.57 | 1.6 |
| 200,000 | 14.4, 13.4, 13.6 | 13.6 | 11.9, 10.6, 11.2 | 1.21 | 1.5 |
| 200,000, eight cores | 6.2, 5.9, 5.6 | 4.9 | 3.3, 3.2, 3.5 | 1.76 | 2.3 |
| 20,000 in a migration | 18.9, 20.2, 21.3 | 21.8 | 16.5, 14.7, 15.0 | 1.34 | 1.5 |
| In a fold, with no census | 34.8, 30.0, 39.0 | 33.1 | 54.5, 26.0, 32.3 | 1.08 | 1.5 |
| Under `marrow-v4.1` | 25.6, 23.6, 24.9 | 24.9 | 18.7, 19.4, 17.2 | 1.33 | 1.5 |

The migration and the fold were timed before tiles could resize a header in place. That change took a provisional upgrade from 26.4 to 19.9.

These are single pairs, with 20,000 calls on two cores.

| Case | Before | Pass and tiles |
|---|---|---|
| A provisional upgrade | 24.5 | 19.9 |
| No account is busier than another | 25.1 | 16.7 |
| Every transfer goes to one account | 17.4 | 12.5 |
| Every call places a hold | 28.0 | 23.2 |
| One call in a hundred fails for a member's limit | 24.5 | 16.0 |
| One call in fifty writes a setting | 21.1 | 16.9 |
| **The same on eight cores** | **11.5** | **12.0** |
| A busy process on one core | 37.0 | 21.1 |
| AVX-512 hidden from the program, but not from the C library | 26.8 | 20.5 |

The fallback is the price of this design: with a stray in every fifty calls, most passes are short and most calls run alone. On eight cores a pass of 16 calls should pay already, so a lower bound than 64 may mend that. It was not timed.

Every run reached the headers that the other build had made. `engine/tests/engine/parallel.rs` also pins what 0.8.0's executor gave for random programs under protocols 1 to 5.

## Smaller changes

These are too small for the noise of a whole block. Figures are from profiles, in core µs a call.

| Change | Effect |
|---|---|
| A host function is paid through a word of memory, and not through wasmtime's global | Its accessors had taken 0.4. All of `vm` fell from 2.1 to 1.4, between two runs in which the module's own code fell from 4.2 to 4.0 |
| Ids and keys are hashed in lanes | Not measured alone |
| The recent ids are sorted beside the roots, and a follower lists no fates | Not measured alone. They had left cores idle for about a hundredth of an eight-core block |
| The long-lived outcomes that an ordinary call could be a copy of are listed in memory, up to 4,096 for an expiry | It replaces a lookup for each call. Not timed |
| A leader in a fold loads 192 calls, and runs all that it has loaded | Not run on a slow disk |

## The distance to the floor

| Core µs a call | 20,000 on two cores | 200,000 on eight |
|---|---|---|
| The store, and all hashing | 10.1 | 6.1 |
| Signatures | 4.5 | 4.3 |
| The module's own code | 4.0 | 3.8 |
| The engine: checks, numbering, turns and tally | 2.7 | 3.2 |
| Entries into the module, host calls, totals and postings | 1.9 | 1.9 |
| Copying, allocation, the kernel and the rest | 5.3 | 4.9 |

The floor was estimated at 4.9 core µs for a block of 200,000 that took 0.8.0 16.0. Here that block took 26.3, so the floor is about 8. We are at 21.5, which is 2.7 times that.
Signatures and the module's code are 8 by themselves, and only envelopes and compact calls can lower them.

On eight cores the calls leave over a quarter of the cores' time idle. The serial numbering and planning of each batch, and first touches of new memory, are the largest causes.
A fold's block is mostly the pages of entries that it reads, checks and rewrites, which neither the pass nor tiles change.

## Wrong guesses

- We expected to save most of the old executor's 2.5 µs on two cores. The pass has bookkeeping of its own that the spike lacked: a record for the tally, what it needs to undo a call, and the links between calls.
  Each is written on one core and read on another. We did not profile the old executor on this machine, so we cannot say how the two compare in parts.
- In a fold, each thread first read 64 accounts at a time, so that heavy ones would be shared out. Light ones then opened the same branches again and again. A share now follows the weight of the last load, and a fold's calls took 28.7 core µs against 32.9, in one pair.
- A leader's load in a fold was first 256 calls. A test that bounds what a late leader converts refused that, and it is now 192.
