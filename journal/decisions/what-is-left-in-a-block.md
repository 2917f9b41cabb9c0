# What is left in a block

**Decision.** Read the payment records that lapse in a block together. Leave the build profile, the batches and the rest of a plain transfer as they are.

**A block of envelopes with payment ids on a chain that is over three days old became 1.2 times as fast. A block of plain transfers does no less work than before.**

## The problem

A standard call cost about 32 core-µs against a floor of 10, and the first fixes for 0.10.0 [seemed to have added 5%](../runs/cost-of-the-first-fixes-for-0.10.0.md).
All figures here are from two cores of a virtual Zen EPYC with AVX-512, whose other cores had a load of 50 to 125. Equal runs differed by up to a quarter in core time, so a change of under 5% cannot be seen in whole blocks.
The benchmark's two threads were each held to one core, since the kernel otherwise often ran both on one.

## Payment records that lapse

No benchmark had run on a chain old enough for a record's time to be up. I found this by reading the code, and `transfer_blocks make --aged` now shows it.
From the third day on, a block lets as many records lapse as it has envelopes. Under protocol 7 it looked up each one's record, its list and that list's latest call by themselves, on one thread, in pages of 16 KiB. They now take three searches for the whole block.

```sh
transfer_blocks make V1 V1/keys blocks 20000 24 7 --envelopes 1 --payment-ids --aged && transfer_blocks run V1 blocks 2
```

| A million accounts, three pairs of runs | Before | After | Gain |
|---|---|---|---|
| Median block, ms | 473, 468, 433 | 384, 353, 375 | **1.25** |
| Worst block, ms | 538, 557, 533 | 457, 469, 438 | 1.18 |
| Wall µs a call | 23.1, 23.4, 22.0 | 19.2, 18.3, 18.9 | 1.22 |
| Core µs a call | 37.7, 38.3, 36.5 | 33.8, 31.7, 32.8 | 1.15 |

Both reached the same headers. The 480,000 records were all in memory. Three days of Marrow's would not be, and each lookup would then have waited for the disk by itself. That was not measured.
The block now holds all the records that lapse in it at once, where it held their new encodings before. A block in which none lapses reads nothing more.

## Plain transfers

A profile of 20 million accounts with 256 MiB of tiles had 28.8 core-µs a call. The module took 2.7, signatures 2.4, `memmove` 2.0 and the wide SHA-256 1.8. Nothing else had over 0.8, and no caller of `memmove` or of the allocator had over 0.14.
In the lookups of branches, the time is at the first touch of each line and at the prefetches themselves, so I take it for misses of the address cache under nested paging. There were no hardware counters to confirm that.

| Option | Result | Verdict |
|---|---|---|
| Fat LTO with one code unit, against an incremental build | Core-µs a call in four pairs. 20 million accounts: 24.5, 24.9, 23.6, 20.2 against 25.3, 24.3, 24.2, 25.6. `marrow-v4`: 17.3, 17.0, 17.4, 18.1 against 18.5, 17.5, 17.3, 21.1. Payment ids: 23.8, 20.5, 24.9, 25.0 against 25.4, 25.1, 23.4, 26.3 | Not taken. The medians gain 3%, within the noise, and a plain build should leave less. The one program took 36 core-minutes to build, and each test program would be linked anew |
| One batch for a whole block | The calls took 1.73 times as long as the roots, against 1.77. Means of four runs, with all tiles | Not taken: about 1% of a block, and it gives up the bound on work between two checks of weight |
| That, and each thread reads half of the block's headers in key order | 1.70 | Not taken: 2% of a block. A thread could read 700 MB of large headers before it weighs any |
| Larger shares of headers alone | 1.83 | No gain |
| Pack the body for the history while the votes come in | Packing takes 10 to 15 ms of a live block of 280 | Not built. It saves nothing in a replay, and needs a wait of its own in the reports |
| Trust a resident tile without the branches above it | By the live profile, 7% at most | Not built. A tile can be a rival block's, so the block would have to be run again after a late check |
| Fewer allocations for a call's cells under `marrow-v4` | 0.4 core-µs of 24 by the profile | Not built |

**The 5% was not won back, and I did not find it.** Under `marrow-v1` a successful call has gained one counter and one test in the tally since 0.9.0, and the profile shows neither. The two builds were not timed against each other again.

## What stands in the way

- Tiles that are not in memory cost 6 of the 25 core-µs. A leader's hints move that out of a live block, but not out of a replay.
- In a live validator both cores were busy for nine tenths of a block's run, in samples of 10 ms. Its commit took 50 ms of 280, and waited for the history's syncs for up to 20 of those.
- The rest is spread over a hundred functions, as it was after [three](parallel-calls.md) [earlier](one-pass.md) [rounds](calls-on-real-machines.md).

## Wrong guess

I expected the lookups of headers to gain much from one sorted pass, since they are a third of the calls' time in a live block. The upper branches that such a pass shares are the ones that the processor has at hand anyway.
