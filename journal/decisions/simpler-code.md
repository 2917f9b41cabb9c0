# Simpler code for 0.9.0

**Problem.** A model's design review of 0.8.0, from reading alone, found state named by its age, code for programs that
can no longer join a network, five limits on callers in five places, and rules in the wrong layer. It estimated savings
of 700 lines for old protocols, 900 for the judges and harnesses, and counted 1,290 lines of limits.

**Result: things are easier to find, and the code is no shorter.** The changes below add about 100 lines in all. We had
expected to remove over a thousand. Nearly all that looked old is still needed, by 0.8.0 or by stored data.

## What changed

Lines are the net change of Rust, Python and manifests, with tests and comments.

| Change | Before | After | Lines |
|---|---|---|---|
| The system's state is named by what it is | `system.v2.holds`, `system.v4.due`, and the epoch's number twice | `system.holds`. Only `records.rs` knows ages, and no pinned root changed | +9 |
| Fallbacks for nodes before 0.8.0 are gone | A second way to ask for the tip, a fork read from English text, advice for 0.6.0, a field that was always zero | A halted node that does not say whether it met a fork counts as having met one | -47 |
| The limits on callers are one module | Five modules, a table in the routes, a map in the gate, and 13 fields of `App` | `server/src/limits/`, and one field | +47 |
| The server's reports have a folder | 32 entries in `server/src/` | 19, with the row above | +15 |
| No code compares a chain's protocol with a number | Five places | `Rules::formats`, which is outside the fingerprint, and one existing rule | +21 |
| Consensus names its own sources | The daemon had two crates' paths | They come from `file!()`, with a test | +14 |
| The rules for clocks are in `policy/` | `node/src/clock/` | `lifecycle/src/clock/`, under the lints against I/O | +22 |
| Trials and the cure of consensus storage left `membership` | | `node/src/trials/`, `recovery/cure.rs` | +2 |
| Three long files are split | 609, 740 and 725 lines | At most 552, 484 and 514 | +38 |
| Dead code | One function and 13 unused dependencies. Four more served only tests | | -21 |

The engine's 46 entries were already 19, in folders by job.

## What stayed, and why

- **The guards for old protocols.** Every protocol can still be live. A network of 0.8.0 runs its own all through the
  update, and longer if one validator is away, sets `keep_protocol`, or the operators cancel the raise. The review's
  cure was to admit only a change of protocol below 5. That takes the pause and the cancellation from a chain in
  mid-migration, and a chain whose module cannot be checked must upgrade that before it is raised. Without that cure,
  dropping `caution.rs` would let large motions halt a leader. The guards can go once a release demands protocol 6.
- **Five mechanisms inside `limits/`.** Connections, requests, bytes, requests a second and threads run out in different
  ways: the first pushes out, the next three refuse, and the last queues. Requests and bytes already shared one type.
  One algorithm for all would change what the tests of floods assert.
- **Writing store format 3, and unpacked blocks below protocol 4.** 0.8.0 writes both, and they are how the tests of
  old data get their input. Together they are about ten lines.
- **The search by halves in `sync/refill.rs`.** Its comment named peers of 0.7.0, but an archive that stands in for a
  peer cannot name its next block either. The witness's advice for an unreadable request serves witnesses of 0.8.0.
- **A source file still decides between a restart and an abort.** Marking consensus's tasks is the obvious way, and is
  worse: they also run the node's code, so a bug in the engine would count towards discarding the record of votes.
- **Two models of Marrow's books.** They share four calls, in about 25 lines. `load`'s knows currencies, batches, each
  refusal's words, and accounts that it has not seen. The simulator's knows the whole ledger, merges, expiries and
  fees. One model would be nearly the sum of both, and would have changed the judge of the release's seeds.
- **`witness` still depends on `client`,** which is under `tools/`. It is the one HTTP client.
- **Repeated lines.** Of 76 pairs with eight lines or more in `crates/`, 61 are boilerplate. Of the others, those that
  we read are lists of derives or fields, and test doubles. `access/public.rs` repeats its fields on purpose, so that a
  new one is not shown to members unasked.
- **Three files are still over 600 lines:** `stager/work.rs` and the tests of staging and of the trial, which were
  being changed at the time.
