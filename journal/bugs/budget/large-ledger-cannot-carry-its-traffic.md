# Beyond 4 GiB, `marrow-v4` carried 38% of the standard traffic, and its rehearsal passed

**Found** by a model that ran 0.9.0 on 11 GB and four machines. 320,009 payments were given up in five minutes. The status gave a capacity of 6,666, and blamed the members.

**Cause.** Three things:

- Every cell weighed reads of the disk, though the members' positions are always cached.
- `rehearse` stopped at F, so it never saw the backlog grow, and a queue was only a warning.
- The status gave the capacity only in standard transfers.

**Fix.** [Protocol 7 weighs the disk by part](../../decisions/weight-beyond-the-cache.md). A chain on protocol 6 keeps its prices, and `rehearse` now fails the upgrade there.

A rehearsal goes on after F while calls wait. It then weighs a usual block under the new module, and fails if that needs more than the chain's capacity. It also fails if over two blocks of calls queue behind full blocks in the migration. The status has the capacity for the chain's own calls, and its notice names their weight.

**Twins, fixed.** A rehearsal could also pass on terms that the chain does not have:

- `--block-time` replaced the chain's capacity with that of `--threads`, and its protocol with the newest.
- A genesis folder got 3,333 for each core of the rehearsing machine.
- A capacity below four steps, and a pending lower one, were left out.
- Recorded calls lost their payment ids and long lives, which are most of their weight on a large ledger.

**Tests.** `offline/src/rehearse/tests/fit.rs`, the tests in `engine/src/weight/`, and the seeded family `beyond-cache`.

**Not fixed.** A fold of Marrow's own data still leaves payments a third of the room. Its rehearsal now fails where the queue shows.
