# Fold accounts in runs, and read their pages once

The aim was an item 1.6 times cheaper than in 0.6.0, with the same roots. **That was reached only on `standin` with a module of today's SDK.**

Each figure is one run of `upgrade_blocks --threads 1 --steps 128`, on 2 million `standin` accounts or 40,000 of `marrow`. The AMD EPYC virtual machine was busy, and an item's cost moved between 2.5 and 3.5 core-µs.
So the builds that a row compares ran at the same time on one core. The baseline is the last commit before this work.

| Change | `standin`, by itself | `marrow`, by itself |
|---|---|---|
| `begin`, `finish` and holdings in runs, and `step` in waves across accounts | 1.17 to 1.21 times cheaper | No gain |
| The store's longer runs of pages, made for `marrow-v2` | 1.04 | 1.05 |
| Old pages of entries are dropped unread, and pages are hashed side by side | 1.01 | 1.17 |
| A run's new accounts share their buffers | 1.08 | 1.02 |
| The quicker check of holdings, and the job's own core | No gain on one core | 1.01 |
| **All, with 0.6.0's `marrow-v3`** | **1.35 to 1.39** | **1.36 to 1.44** |
| The SDK's faster records | 1.20 | 1.04 |
| **All, with today's `marrow-v3`** | **1.67** | **1.41** |

## The roofline

| Share of the stager's time now, with 0.6.0's module | `standin` | `marrow` |
|---|---|---|
| Wasm: four calls for a header, and three for an entry | 44% | 17% |
| The kernel | 12% | 30% |
| Hashing | 5% | 14% |
| Copying, comparing and allocating | 13% | 17% |
| The rest, of which no function has over 2% | 26% | 22% |

The first three rows are the floor for that module: about 2.3 times cheaper than 0.6.0 on either profile. Three times is out of reach without fewer calls, and a call's gas is part of a block's weight.

## Wrong guesses

- **We expected runs alone to give 1.6.** They remove the entry into Wasm, but not the reset between calls or the calls themselves.
- **We suspected that accounts were folded twice** at the edges of parts. A counter showed under 5% of that.

## Not built

| Idea | Estimate |
|---|---|
| Store a fold's new pages as patches around their memos, as a sweep of items does | A fifth on `marrow`, and most of its writes. A fold changes keys, so old and new pages no longer pair up by themselves |
| Pass the accumulator from step to step inside Wasm | A third of a job's chain, but only a few percent of the whole |
