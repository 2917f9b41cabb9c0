# The full trial and the shadow run

Up to 0.6.0, a validator tried new code on 4,096 items and on no call. Of 20 million items, that finds one bad item about once in 5,000 upgrades. The shipped `marrow-v2-wrong`, which gives half of
all accounts another owner, passed it, since the sample compared only money. [The manual](../../docs/upgrade/trial.md) describes what replaced it. The other options below were argued, and none was built.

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
- The trial stops upgrades that [several tests](replaced-tests-trial.md) enact on purpose.
- Its effect on block times, on finality and on the time from H to F has not been measured on an idle machine. `scripts/benchmarks/trial.py` does that.
