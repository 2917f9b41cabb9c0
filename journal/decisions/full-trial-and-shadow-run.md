# The full trial and the shadow run

Up to 0.6.0, a validator tried new code on 4,096 items and on no call. Of 20 million items, that finds one bad item about once in 5,000 upgrades. The shipped `marrow-v2-wrong`, which gives half of
all accounts another owner, passed it, since the sample compared only money. [The manual](../../docs/upgrade/trial.md) describes what replaced it, and [a later decision](nothing-unchecked-goes-live.md) reversed when a validator reports. The other options below were argued, and none was built.

| Question | Chosen | Other options, and why not |
|---|---|---|
| What does the candidate run on? | Each call runs alone, on the conversion of the real ledger before that call | A fork of the engine that runs the whole block was the first design. There a declared fee makes a later payment fail, which is undeclared, and any member can arrange that. It also computes roots that nobody reads. The price is that a fault which needs two calls is missed |
| How does a later finding count? | An objection is a last step after any report, and is final | The roster's roll call ignores what is found in the last 20 blocks, and shows nobody ready for a block. A report that can move both ways needs a counter against replays |
| When does a validator report? | Once its full trial is complete, or 20 blocks before the lock height | Always waiting for the end would let slow machines, or a member's heavy accounts, make every upgrade lapse. Waiting for 20 shadowed blocks adds nothing where a report can be withdrawn, so only older protocols do it |
| What keeps one member from blocking every upgrade? | Calls that the running code cannot read, or breaks down on, are skipped. A kind may contain `{}` | With only `skip_trial`, one nonsense call would force operators to give up the whole trial, since its error lists the module's calls. Demanding two members, or a share of the calls, would pass a fault that hits one payment |
| Where does it run? | On half of the threads, between blocks, at the priority of staging | At idle priority, a thread that holds a lock of the store could be starved while a block waits for it |
| What if the trial panics? | The node objects and carries on | Aborting, as for any other panic, would stop all validators on the same item at every start |
| Who judges? | `runtimes/schema/src/verdict.rs`, for the review, `rehearse`, `verify` and the trial | The review and the rehearsal had a copy each, which disagreed about running out of gas |

## Evidence

- One hold that `marrow-v2-trap-one` cannot convert was planted among 20,020,999 items. The sample passed it. The full trial named it, no validator was ready, and the upgrade lapsed.
  That took 52 to 54 s of processor time on each of four validators, or 2.6 µs an item. The design had guessed 0.9 µs. A profile shows mostly allocation and the comparison of fields, which the guess left out.
- In seeds 0 to 59 of the family `migration` with the workload `BrokenUpgrade`, code that traps in every transfer lapsed each time. Every seeded run also fails if a validator objects to sound code.
- The trial stops upgrades that [several tests](../changed-tests/replaced-tests-trial.md) enact on purpose.
- Its effect on block times, on finality and on the time from H to F has not been measured on an idle machine. `scripts/benchmarks/trial.py` does that.

## Corner cases of the trial

These details were true when the manual was shortened for 0.7.0, and are too rare for it.

For a provisional upgrade, every converted item must also come back as its old bytes, and whatever a call writes must be able to return.
A repair during a migration and a return are urgent, and get only the short check. `--unsafe-skip-trial` leaves out everything that reads items or calls.

A node goes on after a finding, and lists the first of each kind, up to 16. So one notice shows all that needs mending. A report on chain has only the first 200 bytes of the first finding.
Each validator's coverage is its own word, and decides nothing. A follower runs a trial as advice, and does not hear the validators' coverage.

| Protocol | A finding after the validator has reported ready |
|---|---|
| 4 | Its objection replaces that report, up to and including the lock height. An objection is final for that authorization |
| Up to 3 | The report stands, so the operators must cancel. A validator therefore also waits for 20 shadowed blocks before it reports, if the notice allows |

- A call that the running code cannot read is skipped, so sending one of the new module's added calls early shows no difference.
- A call on which the running code traps, runs out of gas or unbalances a total is skipped, so setting off such a bug does not block its fix.
- The new code runs each call on the conversion of the real ledger, and its writes are dropped. So a declared difference, such as a fee, causes no undeclared one in a later call.
- A declared kind may contain `{}`, which covers any text that a member can put into an error.
- Heavy calls and large accounts can only lower the coverage. The validator still reports before the lock height.

- It compares no queries or exported rows, and runs neither added calls nor the operators' calls. It checks only those invariants that define an added field.
- It judges each call alone, so it misses a fault that needs two calls under the new code.
- The shadow run skips blocks when it is over three behind, and while the node is away. It counts those. A difference that less than a third of the validators saw does not stop the upgrade, so read `upgrade ready` before the lock height.
- An account with over 1,024 entries or 1 MiB is converted in parts, and no invariant is checked on it. In a fold, its header's fields and its added or dropped entries are not compared,
  a repeated key is noticed only among its first 4 million, and calls on it are skipped.
- If either module has no schema, nothing can be declared. Only an item that fails to convert then blocks the upgrade, and a changed outcome is only shown.
