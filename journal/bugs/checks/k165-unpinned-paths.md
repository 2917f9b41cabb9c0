# The pinned chains missed most places where protocols differ (K165)

**Found by** a model, by reading. A fingerprint hashes a protocol's table, and not the code that follows it.

**No fingerprint can do more.** One that hashed the code would part every two releases, and forbid rolling updates. One that hashed results could cover only some inputs, and a build that differs on another looks the same. So tests must pin the results.

**Change.** `engine/tests/engine/golden_corners.rs` adds ten chains. Under each of protocols 1 to 4, a fold is repaired beside a demand and a new ceiling, and members outrun a sweep.
Under protocol 4 there are also objections, a light block, fees, a merge and a change of currency. The source of 0.7.0 and today's give the same ten headers.

**What the pins catch.** We flipped one rule at a time in the built test program.

| Flipped | Caught | By the new chains alone | Missed |
|---|---|---|---|
| Protocol 5's six rules, on in protocol 4 | 6 | 3 | |
| Protocol 4's 13, off | 11 | 4 | `requires_marks`, `binds_branch` |
| Protocol 3's 11, off | 10 | 1 | `requires_buckets` |
| Protocol 2's 10, off | 5 | 0 | `checks_totals`, `shows_block`, `stamps_return`, `chunk_has_own_allowance`, `turns_are_whole` |

The fingerprints cover those eight flags, but no pin under that protocol covers the code behind them.

**Cost.** Two more frozen modules.
