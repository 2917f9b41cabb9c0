# Changed tests

Each change to an existing test or judge, with its reason and a second reader's verdict.

| File | Subject |
|---|---|
| [changed-tests-history.md](changed-tests-history.md) | The tests that the fixes to backups and archives changed |
| [changed-tests-clocks.md](changed-tests-clocks.md) | Changed tests: clocks and proofs |
| [changed-tests-upgrades.md](changed-tests-upgrades.md) | Tests that changed with the fixes to upgrades |
| [check-of-the-pace-tests.md](check-of-the-pace-tests.md) | A check of the tests that the new pace replaced |
| [review-of-changed-tests.md](review-of-changed-tests.md) | A model's reading of the tests that fixes changed |
| [changed-tests-forks.md](changed-tests-forks.md) | Tests that changed with the rules for words and marks |
| [replaced-tests-node.md](replaced-tests-node.md) | Tests that changed when the node's state got owners |
| [replaced-tests-clients.md](replaced-tests-clients.md) | Tests that were replaced or deleted with the clients' and the dashboard's fixes |
| [replaced-tests-marks.md](replaced-tests-marks.md) | Tests that were replaced when marks took the place of birthmarks |
| [replaced-tests-recovery.md](replaced-tests-recovery.md) | Tests that changed with the rules of recovery |
| [replaced-tests-authoring.md](replaced-tests-authoring.md) | Authoring tests that changed with schemas |
| [replaced-tests-offline.md](replaced-tests-offline.md) | Tests of the offline tools that changed with schemas |
| [replaced-tests-simulation.md](replaced-tests-simulation.md) | Tests that were replaced when the simulators became one |
| [replaced-tests-witness.md](replaced-tests-witness.md) | Tests that were replaced when witnesses took the place of birthmarks |
| [review-of-replaced-tests.md](review-of-replaced-tests.md) | Review of the replaced tests and the safety argument |
| [replaced-tests-disasters.md](replaced-tests-disasters.md) | Checks that changed with the fixes to the seeded disasters |
| [replaced-tests-pace.md](replaced-tests-pace.md) | Tests that were replaced with the pace |
| [replaced-tests-trial.md](replaced-tests-trial.md) | Tests that the full trial changed |
| [replaced-tests-pool.md](replaced-tests-pool.md) | Tests that changed with the pool's rules |
| [replaced-tests-fold.md](replaced-tests-fold.md) | Tests that changed when giants got their jobs at H |
| [replaced-tests-checkers.md](replaced-tests-checkers.md) | Two checkers that were wrong |
| [replaced-tests-sync.md](replaced-tests-sync.md) | Tests that changed when state sync stopped starting over |
| [replaced-tests-postings.md](replaced-tests-postings.md) | Tests that postings changed |
| [replaced-tests-tools.md](replaced-tests-tools.md) | Tests that were replaced when the tools began to stream |
| [replaced-tests-dashboard.md](replaced-tests-dashboard.md) | Tests that the new dashboard changed |
| [replaced-tests-seeds.md](replaced-tests-seeds.md) | Seeded tests and checkers that changed for the release |
| [review-of-late-test-edits.md](review-of-late-test-edits.md) | A second reading of late edits to tests |
| [changed-tests-access.md](changed-tests-access.md) | Tests that changed with the closed default, and the second reading of all changes |
| [changed-tests-server.md](changed-tests-server.md) | Tests that changed with the fixes of the API |
| [changed-tests-books.md](changed-tests-books.md) | Tests that changed with the fixes to a bank's books |
| [changed-tests-archive.md](changed-tests-archive.md) | Tests that changed with the fixes to the history archive and to halts |
| [changed-tests-budget.md](changed-tests-budget.md) | Tests that changed with the fixes of the budget and the pool |
| [changed-tests-node.md](changed-tests-node.md) | Tests that changed with protocol 5 and the end of 0.6.0, and weakened ones that were restored |
| [second-reading-of-later-tests.md](second-reading-of-later-tests.md) | Second reading of the tests that changed with protocol 5's later fixes |
| [restored-tests.md](restored-tests.md) | The 26 tests that 0.7.0 weakened |
| [third-reading-of-changed-tests.md](third-reading-of-changed-tests.md) | A second reading of the changed tests, from 7d249d29 to ec56d9c3 |
| [changed-tests-clocks-and-history.md](changed-tests-clocks-and-history.md) | Changes to existing tests of clocks and history |
| [changed-tests-tests.md](changed-tests-tests.md) | Changes to the simulator's tests and checkers |
| [changed-tests-judges.md](changed-tests-judges.md) | Changes to `load`'s judge, and to the tests around it |
| [weakened-ci.md](weakened-ci.md) | What 0.7.0 weakened in CI, and the bugs that this hid |
| [fourth-reading-of-changed-tests.md](fourth-reading-of-changed-tests.md) | The fourth reading of changed tests |
| [fifth-reading-of-changed-tests.md](fifth-reading-of-changed-tests.md) | The fifth reading of changed tests |
| [changed-tests-for-0.8.0-release.md](changed-tests-for-0.8.0-release.md) | Tests that changed with 0.8.0's pins and archive |
| [changed-tests-for-0.8.0-books.md](changed-tests-for-0.8.0-books.md) | Tests of feeds and statements that changed for 0.8.0 |
| [changed-tests-for-0.8.0-core.md](changed-tests-for-0.8.0-core.md) | Tests of consensus, clocks and the engine that changed for 0.8.0 |
| [changed-tests-for-0.8.0-judges.md](changed-tests-for-0.8.0-judges.md) | Tests and judges that changed for 0.8.0: the simulator and restored checks |
| [changed-tests-for-0.8.0-store.md](changed-tests-for-0.8.0-store.md) | Tests of storage and offline tools that changed for 0.8.0 |
| [changed-tests-for-wrong-answers.md](changed-tests-for-wrong-answers.md) | A second reading of the tests that changed with the fixes to wrong answers |
| [changed-tests-for-cheap-calls-and-budget.md](changed-tests-for-cheap-calls-and-budget.md) | A second reading of the tests that changed with cheap calls, the budget and reservations |
| [changed-tests-for-convert-once-and-peak.md](changed-tests-for-convert-once-and-peak.md) | A second reading of the tests that changed with converting once, honest weights and envelopes |
| [for-0.9.0.md](for-0.9.0.md) | Tests that changed in the last work on 0.9.0, and a reading of its riskiest changes |
| [for-0.10.0-disk.md](for-0.10.0-disk.md) | Tests that changed with the fixes for full disks and damaged staged work |
| [for-0.10.0-paying.md](for-0.10.0-paying.md) | Changed tests: paying |
| [for-0.10.0-runbook.md](for-0.10.0-runbook.md) | Tests that the fixes of the runbook changed |
| [for-0.10.0-sweep.md](for-0.10.0-sweep.md) | Changed tests for 0.10.0: the sweep and the bounds |
| [for-0.10.0-verdicts.md](for-0.10.0-verdicts.md) | Changes to existing tests: verdicts |
| [for-0.10.0-weights.md](for-0.10.0-weights.md) | Tests that changed with protocol 7 and its weights |
| [for-0.10.0-comeback.md](for-0.10.0-comeback.md) | Tests that the fixes of coming back changed |
| [for-0.10.0-privacy.md](for-0.10.0-privacy.md) | Tests changed with the fixes for members' privacy and older chains |
| [for-0.10.0-offline.md](for-0.10.0-offline.md) | Tests that changed with the fixes for imports and exports |
| [for-0.10.0-files.md](for-0.10.0-files.md) | Tests that changed with the second fixes to paying files |
| [for-0.10.0-second-reading.md](for-0.10.0-second-reading.md) | Second reading of the tests that changed for 0.10.0 |
| [for-0.10.0-late.md](for-0.10.0-late.md) | Tests that changed after the second reading for 0.10.0 |
| [for-0.10.0-third-reading.md](for-0.10.0-third-reading.md) | Reading of the late test changes for 0.10.0 |
| [for-0.10.0-wrong.md](for-0.10.0-wrong.md) | Tests that changed with the fixes to the last regressions of 0.10.0 |
| [for-0.10.0-pace.md](for-0.10.0-pace.md) | Tests that changed with the pace of saved work |
| [for-0.10.0-fold.md](for-0.10.0-fold.md) | Tests that changed when payments in a fold stopped moving entries |
| [for-0.10.0-shadow.md](for-0.10.0-shadow.md) | A test that changed with the faster shadow run |
| [for-0.10.0-lead.md](for-0.10.0-lead.md) | Tests that the change of allocator and the last merges changed |
| [for-0.10.0-reading-of-the-speed-work.md](for-0.10.0-reading-of-the-speed-work.md) | Reading of the tests that changed with the speed work of 0.10.0 |
