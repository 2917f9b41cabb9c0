# Tests that changed in the last work on 0.9.0

The reader is a model that wrote none of the code. It read every change to a test or judge since c46934bb beside the authors' lists, and built and ran nothing.
It also compared the names of all tests, and all lines with an assertion, before and after.

**No check that CI runs was loosened beyond the rules.** One judge is weaker, by the decision that the least pace holds over a migration and not in each block. The fault check on separate machines, which CI does not run, has a lighter load that no such decision allows.

The weaker changes come first. *Unlisted* means that no author's list had it.

| File | Change | Author's reason | Verdict |
|---|---|---|---|
| `scripts/outside-checker/conduct.py` | Unlisted. It has 5 million accounts, and had 20 million. The upgrade to v2 has no ceiling | A larger fold outgrew the machines' memory and disks. A ceiling would also limit the work in the notice | **Weaker, and not allowed.** The manual and the journal state the size, and the check still fails. Its budget figures say nothing about 20 million |
| `scripts/outside-checker/inject.py` | Unlisted. The faults are at fixed heights. The first kill of 19 validators meets the fold's trial, and met v2's migration. Clocks are set only with `--set-clocks` | v2 now ends within a few blocks. Rehearsals share one machine | **Weaker in those two points.** A run without the option skips the clocks silently. It also has a third power loss and 30 damaged files for 4, and the kills and pauses last as long |
| `scripts/outside-checker/costs.py` | A fault may meet a notice. The backup must meet an upgrade too, and saved work has a new rule | The conversion now happens in the notice | **Weaker for migrations,** and stricter otherwise. It was fixed before the run, and the rules on the budget are the same |
| The scripts of [the trial of the promises](../runs/trial-of-the-promises-for-0.9.0.md), which are not in the repository | They have 20,000 accounts by default, and leave out v4 on a slow machine. `unknown` is excused on a node with a new disk that lacks the blocks. Two clients wait before they ask or send | The machine was busy. The manual allows that answer | **The lighter load is weaker,** and v4 was made optional after a run that ran out of time in `verify`. Both runs of 0.9.0 still reached v4. The excuse is narrow and fits the manual. The reader judged these mostly from the author's list |
| `sim/src/check/pace.rs` | `may_hold` excuses a block without a step. That needs a liar or a fault, a step of over a sixth of a slot, and the least pace since H + 10 | Four failing seeds were 10 to 40 steps ahead of the schedule. A fifth showed a real bug, which is fixed and not excused | **Weaker, and allowed.** Seeds, loads and faults are the same. With such steps this sum is the only bound left, since the other clause credits each block with one more step. No planted bug tests the excuse |
| `tests/test_health.py` | `test_the_yes_of_a_release_that_gives_no_leave_is_not_passed_on` was deleted, and restored after this reading. It accepts any failure, where it demanded exit code 3 and the version | The advice for nodes of 0.6.0 and earlier is deleted | **Weaker by that advice.** It still demands that a 404 is never a yes |
| `cli/tests/released/make` | Its loads ignore the problems `budget` and `capacity` | A busy machine's times say nothing about stored data | **Weaker,** but it only makes the data. Every other problem ends it |
| `sim/src/run/{mod,watch}.rs` | A validator that its damaged vote record has stopped counts as hit until it votes | It had fetched the tip, but the damage still kept it out | A wider excuse, and sound. It needs injected damage and a panic. It reaches only the pace and one counter, and not the budget or the time to return. No planted bug tests it |
| `engine/tests/engine/staging.rs` | `any_staging_gives_the_headers_of_none` had failed. A voter may now wait for its stager, if the test has damaged a file of the stager's base and the reach has fallen | Only a read shows such damage, so it is met after the reach was taken | A new excuse, and sound. The test had forbidden a fault to cost time. Headers are still compared, and every assertion runs again once the stager has worked. The damage counts for the rest of that case. Two new tests pin the wait, and the cases and their number are the same |
| `sim/src/check/halts.rs` | A halt for a record's hash has a cause if the run flipped a byte in that file | The judge knew only the words for a failed checksum | The judge was wrong. A new case shows that a flip in another file excuses nothing |
| `offline/src/verify/tests/gaps.rs` | The expected failure of an audit before a gap is a test of a limit | Retired keys could have made those blocks | It could never pass, since the test beside it demands a refusal for the same input. But **this limit comes from today's formats.** A header that commits to all earlier ones could lift it for new blocks. The copy that ends at the gap passes for a forger too, and the manual warns of that |
| `engine/tests/engine/brakes.rs` | The same for a late cancellation | The blocks equal those of a chain on which nobody cancels | It could never pass. Both sides of the lock height are pinned |
| `runtimes/schema/tests/probes.rs` | The same for a wrong rule that no example reaches | Another author may mean that rule | It could never pass. It now also demands that an example finds the mistake |
| `producer/tests/pace/cases/silence.txt` | A new case of dear steps was changed twice. The step went from 160 to 220 to 180 ms and is staged. A mean of one step became 12 steps in 24 blocks | The list calls it new | No older case changed. One version recorded 106% of the budget, with machines that stage nothing. The case has no bound on the budget, though its output of 29% is pinned |
| `sim/src/{seeds,compiled}.rs` | Unlisted. Votes that the simulator has signed skip the pairing, and compiled modules are kept | It saves time | As strict. Any other bytes get the full check. Real verification of sound votes is now left to the other tests |
| `lab/src/load/{deliver,session,watch}.rs` | Unlisted. `load` looks for an absent node's payments only if that has taken some | The search held up all sending | As strict. It also looks when the node returns, and no judge changed |
| `lab/src/report/mod.rs` | Unlisted. `replayed_blocks` is gone | It was always zero | As strict |
| `scripts/benchmarks/bad_day.py` | Unlisted. A fold and v4 get the longer notice that the node advises | Their staging takes longer | No judge changed. It moves work before H, so H to F needs the time from the upload beside it |
| `scripts/outside-checker/plant.py` | A false counter is not planted at H, and a second run copies one of the checker's own calls | The first was no bug, and the second crashed the books | As strict. The rules are the same |
| `tests/{harness,conftest,authoring}.py`, and their users | The commands come from `driver.py`, and 15 cases moved to another file. One request has a limit of 30 s | One copy of the code | As strict. The limits, pauses and assertions are the same |
| `.ci/run`, `.config/nextest.toml`, `pytest.ini`, `scripts/{test,fuzz}` | Other lanes and another order, and the marker `offline` | CI took too long | As strict. Every part still runs, with no retries. CI does not use `--quick` |
| `tests/test_docs.py` | Each folder of the journal has its own index, and the known issues are read from two pages | The pages moved | As strict. Every entry must be listed, and the rows must still match the expected failures and their count |
| `clients/python/tests/test_client_planted_bugs.py` | One bug is planted in `problems.py` | Its line moved there | As strict. It is the same bug, and the same test must catch it |
| `engine/tests/proptest-regressions/` | Two cases that once failed now run first | They keep two fixes tested | Stricter |
| `cli/tests/api.rs` | It had failed. It takes `decide_by` out of a proposal before it compares that with the decided motion | That field is new, and no approval covers it | As strict. The field's value is checked, and the rest must be equal as before |
| `.config/nextest.toml` | The TCP test of the largest block takes eight of the runner's places | It passed, but took 202 s without cores | Its assertions and limits are the same. It meets less competition |
| `engine/tests/engine/{golden_4,golden_corners}.rs` | Under protocol 6 one record has another name, and the block weight is raised first | Protocol 6 is pinned too | As strict. The pins of protocols 4 and 5 are the same |
| `engine/tests/engine/way_back.rs` | It compares four fields, and has four zeros as a literal | Their type is gone | As strict |
| `cli/tests/released/main.rs` | It strips the first row's blanks only for 0.7.0 and 0.8.0. Its networks use a real disk | 0.9.0 writes those blanks. Syncs should be real | Stricter |
| `scripts/outside-checker/judge.py` | The calls of files must be found after the faults too | They were left out | Stricter |
| `tests/test_{rolling,runbook}.py`, `chain/tests/chain/epochs.rs`, `types/src/protocol.rs` | Added assertions. The last two are unlisted | New promises and pins | Stricter |
| `engine/tests/engine/parallel.rs`, `sim/tests/nodes/registers.rs`, `node/src/blocks/shares.rs`, `consensus/src/roll_call/tests.rs` | A helper is split, or has a new parameter or type | They follow the code | As strict |
| The tests of the server's limits, the clocks and the witness | Moved | Files were split | As strict. None is missing |
| `tests/test_ceremony.py` | It waits until the follower has a payment's block, and searches up to that block. The assertion is the same | It failed once, when the follower rightly answered for block 1 and the payment was in block 2 | Added by its author, after this reading |

## The product's changes

The same reading found no new loss, wrong answer, fork, hang or crash. Random tests, and not the reading, then found the bugs behind the last two rows.

| Question | Answer |
|---|---|
| Can a node skip a signature's check? | No. Only the simulator and one test turn that on, for their own thread |
| Can too many validators skip the shadow run? | No, but there is no slack. If f liars claim high counts, exactly the f + 1 honest ones that can stop an upgrade go on |
| Can a report of work that is not yet level change a result? | No. A block still compares the work with the ledger, so a wrong estimate costs only time |
| Can a payment id run twice in a block? | No. The lookup takes repeated keys, and a block still takes an id's calls by rising index |
| Does writing receipts before the body matter in a crash? | No. Both are synced before the header, and each log is cut back to the headers by itself |
| Can a reused tile show old bytes? | No. Every field is renewed, and the hash is checked afterwards |
| Do all nodes weigh the largest envelope alike? | Yes. Its cap follows from the state and the block's sweep, and only protocol 6 has envelopes |
| Did the named rules change protocols 1 to 5? | No. Each starts at the version that was compared before, and the system's records have the same bytes |
| Can a commit's own write spoil staged work, since [unused files are watched](../bugs/storage/unused-pages-taken-back.md)? | No. A file takes no more records once the ledger has given it up, and its version is noted after that |
| Can a sweep that spoils its own files start again for ever? | No. Each round spoils a file for good, and nothing is adopted from such a file |

It did not read the server's moved limits or the stager's split `work.rs` line by line.
