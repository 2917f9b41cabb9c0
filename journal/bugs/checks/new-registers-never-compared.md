# Nothing compared a call or a query that reads a new register

**Found** by a model, testing 0.9.0 from outside, in three scripts. A wrong rule went live (`shadow-skips-calls-on-new-register`), a wrong index passed every tool (`answers-from-new-register-not-compared`), and a sound upgrade failed its rehearsal for causes that were not true (`sound-call-on-new-register-fails-rehearsal`).

**Cause.** Every comparison took the state at H as the new side. A register that the upgrade builds cannot be read there, and what was refused was only counted.

**Fix.** The new side is the finished migration.

- The shadow run counts a new register when a call first reads or guards it, and then moves that count from state to state by the records that differ. Before, a guard on such a register was judged against an empty one.
- If a pass over the records meets a refused query, the tools convert the ledger in one shot and compare again. A refusal that is left, and that no parked item explains, fails the run.
- A rehearsal compares its calls on the one-shot reference. Its pool keeps calls that wait for a register. If they wait over eight blocks it fails with the kind `waits-for-register`.
- `runtime check` lists each register that comes or goes. A schedule that goes must be declared, since a second one could be dropped with no check failing.

**Ways not taken.** Counting during the full trial would cost every upgrade that builds an index, though few have an old call that reads it. Keeping the refused queries for later has no bound on memory, since every account's may be one.

**Tests.** `a_call_that_reads_a_new_register_is_compared_with_its_count_at_that_call`, and `rehearse/tests/depot.rs`.

**Cost.** Only where an old request reads a new register: one more pass for a validator, and two for a tool.

**Still open.** A validator counts in memory, up to a million cells, and not in a fold. Such calls stay uncompared, and make the verdict a caution.
