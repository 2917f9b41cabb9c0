# One archive: every block, and ordinary snapshots

**Problem.** There were two archives. `archive = true` kept the state at H-1 and the blocks up to F, and `history_archive` kept every block and no state. The first had one chance to copy that state. Four fixes had peers keep it for a damaged follower, and it was [still lost](../bugs/storage/archive-copies-damage.md) if the follower was off over H (K62).

| Option | Cost | Why not |
|---|---|---|
| Every node keeps H-1 unasked | A second ledger on validators, during a migration | Too much room, and it still ends some day |
| Copy the state when the upgrade is authorized | One more copy for each upgrade | The follower may be off for the whole notice |
| Always make H-1 by replay, and never pause | Runs every block twice | A damaged base is then the single chance |
| **Keep a base and every block since, and copy the node's own state at H** | One more copy of the state, and all blocks | |

**Chosen.** The last. Either copy may be damaged. The snapshot of H-1 is the next base, so a chain needs only one extra copy, and one more after each gap that no peer fills within a minute. The base is not refreshed otherwise, so a replay may be long. It is rare, runs in the background, and an audit can start from the base meanwhile.

**What went.** Reserved leases, the store's kept commit, the download of H-1 from peers, and the growing of a snapshot's history. A small reader stays for the folders that earlier releases wrote. A follower of 0.8.0 that asks for a reservation gets none.

**Costs.** `archive = true` now keeps all blocks, and not only those of migrations. If every upstream node prunes the blocks that a damaged follower missed, H-1 cannot be made, and the gap's alert says so.

**Not built.** Snapshots in a bucket. They stay in the home's `archive/`, where 0.8.0's users and `verify --snapshot` look for them. A bucket's snapshot would need a download before any use, and would make followers with only `history_archive` pause at H.
