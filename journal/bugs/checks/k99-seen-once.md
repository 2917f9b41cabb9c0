# Four faults of upgrades that were seen once (K99, K104, K117, K118)

Models saw these in trials. None has a failing test, since none has shown again.

| Id | What was seen | Verdict |
|---|---|---|
| K117 | `rehearse` projected 258 blocks, and the chain took 41 | [The fix](rehearsal-waited-for-a-quorum.md) held in one small run. On a snapshot of four validators with a million accounts, it projected 2 blocks and said to plan for 3, and the chain took 3 |
| K118 | `marrow-v2` from a project's `vendor/` had another hash than the shipped one | No fault. A module names its source files, as `vendor/sdk/src/guest.rs` there and `sdk/src/guest.rs` here. Two copies of one project gave one hash |
| K104 | Changes of roster lapsed on a busy machine | Not reproduced. Tests give about ten blocks of notice, and a change must lapse if too few report by its lock height |
| K99 | A ledger of 3.6 GB with 3 GiB of memory still awaited its upgrade after 860 s | Not tried again, since it needs a machine with that little memory. No logs were kept |
