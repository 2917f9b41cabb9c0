# `node ready` overstated memory under a shared or soft limit

**Found by** reading. It was shown on made-up control group files, and not under a real limit.

**Cause.** `sysinfo` subtracts the use of the node's own control group from the lowest limit of any group above it, and never reads `memory.high`.

**Fix.** At each level, the node subtracts that level's use from the lower of its limits, and reports the least. `sysinfo` is gone.

**Test.** `crates/node/server/src/cgroups.rs`.
