# Four faults of upgrades that were seen once (K99, K104, K117, K118)

Models saw these in trials. None has shown a fault again.

| Id | What was seen | Verdict |
|---|---|---|
| K117 | `rehearse` projected 258 blocks, and the chain took 41 | [The fix](rehearsal-waited-for-a-quorum.md) held in one small run. On a snapshot of four validators with a million accounts, it projected 2 blocks and said to plan for 3, and the chain took 3 |
| K118 | `marrow-v2` from a project's `vendor/` had another hash than the shipped one | No fault. A module names its source files, as `vendor/sdk/src/guest.rs` there and `sdk/src/guest.rs` here. Two copies of one project gave one hash |
| K104 | Changes of roster lapsed on a busy machine | Reproduced, and no fault. With 200 ms blocks, five nodes and eight busy loops on one core, 13 of 21 changes lapsed. Each time the newcomer first caught up after the change's height, and the chain named it as not ready. All 8 whose newcomer had caught up were enacted |
| K99 | A ledger of 3.6 GB with 3 GiB of memory still awaited its upgrade after 860 s | Not reproduced. The same benchmark and module ran once on 0.86 GB, at 1,000 transfers a second, on a very busy machine. Memory was not capped, but the files left the page cache twice a second. H to F took 72 s of 519 s, and every check passed. The 860 s were also those of the whole job. Its likely cause, [warming what cannot fit](../../decisions/reading-ahead-in-a-fold.md#warming), is fixed |
