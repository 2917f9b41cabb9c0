# The fourth reading of changed tests

A model that wrote none of the changes read them, from 1cd20c70 up to 68fc3e84. It compared them with the lists of changed and restored tests. It ran no test, so no edit below was tried.

| Test or judge | What is weaker, unlisted or doubtful | Smallest edit |
|---|---|---|
| Two tests in `pace/main.rs`, and `cases/unstaged.txt` | **Lower limits, listed.** 55,000 calls became 42,000, and 29,000 became 21,000. The product gave that capacity up | Keep the old limit as an expected failure |
| `cases/calls.txt` | **Workload changed, listed in part.** The old machines no longer have to leave only the floor. That case now has slower machines, and demands 18,001 calls where it demanded 36,001. The pause after it starts on fresh machines | Add this to its row |
| The checkers `pace`, `catching up` and falling behind | **Loosened after runs failed, listed.** Only the last has a test of both sides | Add such tests |
| The checker `halts` | **Looser, listed.** Lost data excuses the halt for a lost mark. No test of the checkers has that halt | Excuse it only if the witness was empty |
| `an_upgrade_that_moves_an_account_stops_both_members_...` | **A case was dropped, listed.** It is an expected failure now. The test is new in this range | None |
| Six tests of remote witnesses | **They demand less availability, listed.** An expected failure was deleted with the refill that it demanded | None |
| `a_busy_node_does_not_deny_the_blocks_that_it_has_run` | **Deleted, listed.** Its replacement has restarted peers, and no busy one | None while both send the same refusal |
| The expected failure on a flipped bit in a staged file | **Fault changed, listed.** It flips one byte of one file. The old fault has a passing test | None |
| The fixture `saved` | **Listed.** Its tests see only snapshots without bodies, which a healthy peer no longer yields | Run one of them with both kinds |
| `Cluster::vouch` | **Listed as stricter.** It used to demand success, and now drops the command's result. A test that a word does not count would also pass if the word never arrived | Assert that the node was told |
| Scripted simulations | **Unlisted.** By default an operator says that the last witness is gone whenever a node asks, even falsely. The stand-in never asked, so this is no weaker | Add a row |
| `test_a_member_is_told_when_an_upgrade_gives_its_account_away` | **Listed inexactly.** It demands that the mirror stops. It no longer reads the exit code of `feed`. It is still stricter | Correct its row |
| `a_future_stamp_is_not_fresh_...`, `judge_texts`, `a_leader_leaves_out_a_call_that_meets_a_bug` | Unlisted, and as strict. They pass new arguments | None |
| `Bucket.write` in `test_history_archive.py` | **It may fail on a busy machine.** K161's cause was never found. Both remaining guesses would fail the test again | Repeat the write until it reads back. Keep the single check |
| `test_a_validator_halts_when_consensus_panics_...` | **New, with a small race.** The others can make blocks without it. It may fail on a fetched block before consensus writes | Keep the fourth validator frozen until the panic |
| `test_known_issue_the_chain_goes_on_from_a_last_block_...` | **New.** Any failed step of its setup counts as the known issue. So would a fixed chain that takes over 15 s | Expect an exception that only the last line raises |
| `nothing_accepted_expires_in_an_overload_of_60_validators` | **New, and ignored.** CI does not run it | Do not count it as a guard |

**Moves.** A script compared the lines of `test_client.py` and `statements.rs` with those of their parts. No test or assertion was lost. The readers that moved to `story.py` were compared by eye.

**Mended during the reading.**

- `test_no_route_answers_from_before_a_pause` sent four requests of 3 s each in turn. A node that turned stale meanwhile would answer 400. They now go together, and a node that does not serve may refuse a body first.
- `test_no_strangers_body_pushes_an_upload_out` had to send each body within 5 s. Its own upload still has 30 s in all.
- Seed 11 of `way-back` had left the suite with no replacement. Its cause now has an expected failure.

The other changes are as strict or stricter. The reading covered the changed lines of test folders, inline test modules, `crates/testing` and the scripts. It did not cover most product code, or each commit. So it could miss a test that was both added and loosened in this range.

**Afterwards,** the three edits to Python tests were made as proposed, with the second validator left running in `test_panics.py`. Those to Rust tests were made [later](changed-tests-for-0.8.0-judges.md). The reader did not see the fixture of `rehearse/outlook.rs`, or [the fix of K161](../bugs/checks/unchecked-write-to-a-bucket.md).
