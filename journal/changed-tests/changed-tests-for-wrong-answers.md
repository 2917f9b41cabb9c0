# Tests that changed with the fixes to wrong answers

A model that wrote none of these changes read the diff of every existing test, fixture, mock, checker and judge from 0.8.0 (701b7d31) to 62ac7411, and compared it with the authors' lists. It ran nothing.

**Most changes are as strict, or follow from a design that was asked for. Three expected failures about owners pass although their bug remains for old blocks,** and four smaller checks were lost without need. No seed, time limit or invariant of the simulator was loosened, and no judge of `load` or of the outside checker.

## Weaker without good ground

1. **A change of owner before protocol 6 (K79).** In `feed/owner_tests.rs`, `an_upgrade_that_passes_its_trial_does_not_give_an_accounts_history_away` and `a_node_that_missed_a_sound_untried_upgrade_gives_the_blocks_before` were listed as unchanged. But their chain takes the newest protocol, so they moved from 5 to 6. The test of a call under protocol 4 now raises the chain before the call. For blocks of protocols 4 and 5 [the faults remain](../decisions/owners-in-the-state.md), and the raise does not end them. One case is worse than in 0.8.0: an old faulty module that is enacted untried under protocol 4. `tests/test_owners.py` moved from protocol 4 to 6, so it cannot show that. Each needs an expected failure that raises the chain after the change of owner, and a row in the README.
2. **Parallel calls.** `any_runtime_gives_the_serial_result_whatever_its_hints` stays on protocol 5, since protocol 6 holds the calls of a module without buckets. Only Marrow's calls are compared under the live protocol. Its module could declare buckets.
3. **A project of 0.6.0.** The manual still has the steps that give it a schema, and their test went with the 0.6.0 program. A stored project would do in its place.
4. **The simulator's liars** turn an `Update::Guess` into a false `Update::Clock`. The list said that they lie in a guess, but none sends a false one.
5. **The simulator's operators** were said to accept a clock only in a recovery. They do so whenever a node asks on a chain that has ever had one, and that also ends an injected skew of its wall clock.

## Weaker, with a ground

- **K95.** The test no longer demands the words `insufficient funds` from 0.6.0's module, only a failure that changes nothing. So it was dropped and not fixed: an authorized module may not change, and the changelog says so.
- **The other faults of old protocols** (K30, K31, K88, K90, K96) now raise the chain before the harm. That is the fix that was asked for. The time before the raise keeps each fault, which the README states and no expected failure shows.
- **False words and clones.** Three tests now show what is promised, with fewer false words. Those are the assumption that was allowed.
- **Vouching costs availability.** Seven tests resumed a chain on three true words with the fourth validator off. They now start it, or sign a recovery. The old demand is the very history in which three false words fork.
- **A long outage without a running clock** makes no block until an operator confirms the time. The tests demanded blocks, and now demand right stamps.
- **`Devnet.lock_in`** excuses a lapse while a quorum's full trial is incomplete. A slow trial no longer fails these tests, but a lapse after a complete one does.
- **Archives.** Two expectations are reversed, since blocks that only a former quorum's seal supports are no longer history. K62's follower must now have made a base before its damage. With both copies damaged, or with no base, peers once could rescue H-1, and no test claims that now.
- **Reads with two URLs** need both, so ten tests ask for the old rule. `test_client_liars.py` and `test_liars.py` check the new one.

## Every change

Paths are shortened. *Unlisted* marks what the authors' lists left out.

| File | Change | Verdict |
|---|---|---|
| `feed/owner_tests.rs` | Three expected failures pass on protocol 6 | **Weaker**, see 1 |
| same | Three tests of kept states deleted. `owners/` is read from pinned bytes. Four tests name protocol 5 or a released module | Their code is gone. The rest is as strict |
| `tests/test_owners.py` | Protocol 6 for 4 | **Weaker**, see 1 |
| `tests/test_comparisons.py`, `chain/watcher.rs`, `admin/src/owners.rs` | Deleted. `test_handovers.py` and a test of abandoned files replace them | Their code is gone |
| `feed/page.rs` | Two tests name protocol 5 | As before. Protocol 6 has its own test of the wait at H |
| Faulty modules, and their users in `trial`, `rehearse`, `verify`, `cli` and `test_room.py` | `wrong`, `mirrored` and the new `hand-over` declare their change of owner. `hand-over` replaces `swap-owner` | As strict. `swap-owner` is tested to park |
| `engine/way_back.rs` | `lossy` declares owners twice. One pin names protocol 5 | As strict |
| `engine/parallel.rs` | Protocol 5 | **Weaker**, see 2 |
| `engine/containment.rs` | K90 on the raised chain, with more assertions. K95 loses its demand | Grounded |
| `engine/blocks.rs`, `sim/void.rs`, `trial/tests/trial.rs` | K96, K30, K31 and K88 on the raised chain | Grounded |
| `engine/motions.rs` | Protocol 6 is the newest. Twin drafts pass, and the twin must be dropped | Stricter |
| `engine/long_lives.rs` | One more record, which must be the link | As strict |
| `test_client_payments.py` | The expected failure on 0.7.0's payments moved to the engine | As strict. What remains has an expected failure |
| same, `mock_chain.py` | The mock has two more routes. One liar lies on the new one too. One assertion added | As strict |
| `test_client_reads.py`, `test_paying.py`, `test_balancer.py`, `test_statements.py` | One witness, or `--trust-either` | Grounded |
| `test_client_reads.py`, `test_paying.py` | The liar on checkpoints no longer falsifies the row. In the second, all four nodes give the lower checkpoint, not two | False rows have their own tests. That two of four suffice is no longer shown for the command |
| `test_client_reads.py` | K45 passes | Unchanged |
| `test_client_planted_bugs.py` | Two texts follow the code | Same bugs |
| `statements/answers.rs`, `damage.rs` | A time before the chain is refused. More assertions | Stricter |
| `state/spool.rs` | K13 passes. The test that demanded it keeps its other half | Stricter |
| `trial/tests/trial.rs`, `tests/test_trial.py` | An incomplete trial reports nothing, and a short notice is refused | Stricter |
| `tests/harness.py` | `lock_in` excuses an incomplete trial | Grounded |
| `lab/network/operators.rs` | After a lapse, a devnet's notice grows by 2 to 16 times, and not by 2. *Unlisted* | A command, not a judge. `lock_in` still checks each lapse |
| `tests/test_dashboard.py`, `test_motions.py` | Motions that commands now refuse are written by hand | As strict |
| `lab/chaos/route.rs`, `sim/workloads/upgrade.rs`, `scripts/benchmarks`, `outside-checker/conduct.py` | Heights leave time for the trial | As strict. Faults count from H |
| `sim/seals.rs` | K19 passes, and all must halt. The former quorum really leaves | Stricter, and the second was wrong |
| same, `out_of_sight.rs`, `witness/tests.rs` | False words and clones | Grounded |
| same, `moves.rs`, `consensus/{reboots,marks,formats}.rs`, `test_witness.py`, `test_disasters.py`, `signer/tests.rs` | Words wait for every validator's answer | Grounded |
| `witness/tests.rs`, `sim/branches.rs`, `traced.rs` | K26, K34 and two hangs pass | Unchanged |
| `sim/races.rs` | The bad line passes attestations | As strict |
| `sim/cluster` | A rebooted witness keeps its disk record and loses its clock | Follows the design. `put_back` keeps the worst case |
| same, `lab/network/founding.rs`, `cli/released` | Chains of an old protocol set `keep_protocol` | They test what they did. New tests cover the raise |
| `sim/cluster/console.rs`, `run/operators.rs`, `run/words.rs` | Operators give the true outage, and accept clocks after a recovery | Documented steps, but see 5 |
| `lab/network/recovery.rs` | A devnet's recovery accepts every clock. *Unlisted* | The same step, on one machine |
| `sim/faults/liars.rs` | Guesses | See 4 |
| `sim/clocks.rs` | Two expected failures pass. Five tests that demanded wrong stamps demand right ones, or a false word. One pin of a deleted file goes | Stricter |
| same, `commands.rs`, `clock/tests.rs` | An operator confirms a long outage first, also in the former expected failure on a slow clock | Grounded |
| `clock/steady.rs` | Cases of an unconfirmed clock deleted | That state is gone |
| `chain/archive.rs` | Seven tests of reserved states deleted. K62 passes with a base | Grounded |
| same, `legacy_archive.rs`, `history_archive.rs` | Tests of 0.8.0's archives run on a folder that the test writes. Blocks come from the history archive | As strict |
| `chain/archived_epochs.rs` | The forged gap passes. Two expectations reversed | Grounded |
| `chain/abandoned.rs` | An expected failure passes, and a narrower one is new | Stricter |
| `offline/fixture.rs`, `verify`, `correct/unfinished.rs` | One kind of archive. "No later blocks" is dropped | As strict. All blocks are kept |
| `offline/correct`, `test_signed_terms.py` | K91 passes on protocol 6, not 3. Tests of two deleted options go | As strict. Under older protocols the commands refuse, and the audit still finds it |
| `offline/{correct,verify,rehearse}` | Holds are carried, not dropped | Stricter |
| `offline/genesis/import` | K68 passes. The test of the guess is reversed | Stricter |
| `tests/test_deploy.py` | `devnet up` leaves a closed node closed | It demanded the bug |
| `cli/released` | An export's first row ends in 40 blanks. 0.4.0's replacements name protocol 5 | As strict. No test replaces that chain's validators under protocol 6 |
| `tests/test_rolling.py`, `test_pool.py` | From 0.8.0, with no motion. The expected failure beside 0.7.0 runs beside 0.8.0, which never had it | Allowed, since older programs may go |
| same, `test_motions.py`, `operators.py`, `.ci/run`, `scripts/previous-release` | Tests of the 0.6.0 program deleted. A proxy lets this build draft under protocol 2 | Allowed |
| `tests/test_authoring.py` | The old project is 0.8.0's | **Weaker**, see 3 |
| `types/protocol.rs` (*unlisted*), `node/protocols.rs`, `golden.rs` files, `vm/check.rs`, `test_every_reason.py` | More pins. Protocol 5's fingerprint stays pinned | Stricter |
| Many | New fields and arguments, with neutral values | No change |

## Later changes

Another model, which wrote none of them, read the changes after 62ac7411 in a few minutes, and ran nothing. It did not read the new tests of the tools and clients.

**Four tests are weaker or narrower. Decision 5, that the least pace holds over a migration and not in each block, covers two, apart from one block that is left out.** No seed or load changed.

| File | Change | Verdict |
|---|---|---|
| `seeded/features.rs` | After it failed by 0.6%, it adds up the pace over a migration, and not over each eight blocks | **Weaker.** Decision 5 covers it. The system was not fixed, and K151 stays open. The clauses on idle blocks still apply |
| `check/pace.rs` | After that sum failed too, it leaves out the last block of each stretch that it judges | **Weaker, and decision 5 does not say so.** The ground is sound at a migration's end, where little work is left. But a lag of eight blocks also ends a stretch, and that block is excused too. So the sum is per stretch, not per migration. Capping the demand at the work left would be stricter. Other runs are judged as before |
| `seeded/unexcused.rs` | The expected failure on single blocks stopped failing when events shifted. A test of each eight blocks replaces it | **Weaker.** Decision 5 covers it. Nothing was fixed, and in calm runs the new test adds next to nothing to `pace` |
| `devnet/roster.rs` | The follower starts before the chain stops | **Weaker, outside decision 5.** The assertions are the same, but a new follower can no longer begin in a stall. That is a cost of K34's fix. A new test in `branches.rs` shows that it waits and says why |
| `feed/owner_tests.rs` | The test of an untried upgrade of protocol 4 gets the note of an earlier release | **Narrower, outside decision 5.** Without it the node refuses, which has a row in the README. It prevents a wrong answer |
| same | Three expected failures and one test added | Stricter |
| `sim/races.rs`, `traced.rs` | Two expected failures pass. A lagging follower is tried too, and is an expected failure below protocol 6 | Stricter |
| `sim/branches.rs` | Below protocol 6 an empty follower must take no block on one node's word. One that has blocks must go on | Reversed with a ground: the old demand was the bug |
| `sim/faults/liars.rs`, `cluster/console.rs` | False guesses. Clocks are accepted only before a recovery's first block, and a skew stays | Stricter |
| `test_every_block.py`, `lab/network/replacement.rs` | One more motion. A newcomer is admitted to its witness | No check lost |

Of the five points under "Weaker without good ground", **1, 4 and 5 are mended.** For 1 that means three expected failures and their rows in the README: the faults of old blocks remain, and only the case that was worse than 0.8.0 is fixed. **2 and 3 stand.**
