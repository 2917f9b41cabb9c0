# Runs

What was measured, tried and read, and what that showed.

## Measurements

| File | Subject |
|---|---|
| [regions-on-one-machine.md](regions-on-one-machine.md) | A benchmark of 13 uneven validators that 0.8.0 fails, and the old pace beside the new |
| [cost-of-the-fixes-of-wrong-answers.md](cost-of-the-fixes-of-wrong-answers.md) | The fixes of wrong answers beside 0.8.0 |
| [cost-of-the-api.md](cost-of-the-api.md) | The HTTP server has no part worth a new design |
| [cost-of-marks-and-schemas.md](cost-of-marks-and-schemas.md) | What marks, steady clocks and schemas cost the main job |
| [bad-day.md](bad-day.md) | The bad day on 60 machines |
| [where-the-time-goes.md](where-the-time-goes.md) | Each phase of the bad day beside its limit, and what the machines did meanwhile |
| [figures-of-0.7.0-and-0.8.0.md](figures-of-0.7.0-and-0.8.0.md) | The performance page before 0.9.0, with 1,000 validators and the projection to 900 GB |
| [runs-of-0.9.0.md](runs-of-0.9.0.md) | The bad day and the peak on 60 machines, before and after the last fixes of 0.9.0 |
| [features-beside-0.8.0.md](features-beside-0.8.0.md) | Payments, the offline tools, reads and state sync of 0.9.0 beside 0.8.0 |
| [cost-of-a-peer.md](cost-of-a-peer.md) | What each peer costs |
| [whole-job-at-marrows-size.md](whole-job-at-marrows-size.md) | The whole job on 120 million accounts |
| [read-speed.md](read-speed.md) | Reads and proofs on one core |
| [runs-from-0.5-to-0.7.md](runs-from-0.5-to-0.7.md) | Measurements of 0.5.0, and of the builds that led to 0.7.0 |
| [thousand-validators-again.md](thousand-validators-again.md) | A thousand validators on 0.7.0 |
| [feature-times.md](feature-times.md) | The time that each feature of 0.7.0 takes |
| [first-version.md](first-version.md) | Timing the first version, which later ones are measured against |
| [cost-of-0.6.md](cost-of-0.6.md) | Timing the fixes of 0.6.0 against 0.5.0 |
| [earlier-runs.md](earlier-runs.md) | Benchmarks of earlier versions: Marrow's size, high rates, the Polkadot SDK, a fold's blocks, the store and the tools |
| [upgrade-day.md](upgrade-day.md) | Playing through an upgrade on real processes, with timed scenarios |
| [sixty-validators.md](sixty-validators.md) | Migrating 20 million accounts on 60 two-core machines |
| [cost-of-the-members-fixes.md](cost-of-the-members-fixes.md) | What the fixes against one member's calls cost |
| [cost-of-the-later-fixes.md](cost-of-the-later-fixes.md) | What the fixes of the API and the pace cost |
| [cost-of-the-reserve.md](cost-of-the-reserve.md) | What the reserve, and downloads in turn, cost |
| [cost-of-the-margin.md](cost-of-the-margin.md) | What the margin, the lists of owners and the guards against panics cost |
| [cost-of-0.8.md](cost-of-0.8.md) | What 0.8.0's fixes cost in capacity, memory and availability |
| [cheap-calls-beside-0.8.0.md](cheap-calls-beside-0.8.0.md) | Tiles and one pass miss five of six musts |
| [comparing-records-costs-the-modules-time.md](comparing-records-costs-the-modules-time.md) | A full comparison of records costs what the modules take |

## Trials, reviews and verdicts

| File | Subject |
|---|---|
| [scripts-of-0.8.0.md](scripts-of-0.8.0.md) | The scripts of earlier bugs before 0.8.0's release |
| [verdicts-on-forks.md](verdicts-on-forks.md) | Which suspected forks remain open |
| [release-0.7.0.md](release-0.7.0.md) | The checks before 0.7.0's release |
| [newcomer-operator.md](newcomer-operator.md) | An operator's trial of the ceremony and the dashboard |
| [newcomer-developer.md](newcomer-developer.md) | A newcomer's trial: a bank's developer |
| [newcomer-author.md](newcomer-author.md) | An author's trial of a way back and a pot |
| [seeds-of-the-release.md](seeds-of-the-release.md) | The simulator's seeds for 0.7.0 |
| [bugs-found-by-simulation.md](bugs-found-by-simulation.md) | Simulating whole clusters from a seed |
| [changes-of-roster-by-seed.md](changes-of-roster-by-seed.md) | Changing the roster from a seed, with crashes at an epoch's end |
| [bugs-found-by-chaos.md](bugs-found-by-chaos.md) | Injecting faults into real processes |
| [wide-area-faults.md](wide-area-faults.md) | Injecting faults on separate machines in four regions |
| [fuzzing.md](fuzzing.md) | Fuzzing the parsers and the rewriter, and testing the fuzzer with planted bugs |
| [review-findings.md](review-findings.md) | A model's reading of code that it had not written |
| [review-of-0.5.md](review-of-0.5.md) | A model's review of the change from 0.4.0: how time is counted, and which tests changed |
| [contradictions.md](contradictions.md) | A model's list of places where the manual contradicted itself |
| [dependencies-runtime.md](dependencies-runtime.md) | Reading the runtime, the signatures and the API beside their libraries' source |
| [dependencies-consensus.md](dependencies-consensus.md) | A model's reading of consensus and the node against commonware's source |
| [newcomer-trials.md](newcomer-trials.md) | A model's trials as an author and an operator, from the docs alone |
| [trial-of-authoring.md](trial-of-authoring.md) | A trial of the authoring guide |
| [trial-of-clients-and-commands.md](trial-of-clients-and-commands.md) | A trial of the clients and the operators' commands |
| [trial-of-witnesses.md](trial-of-witnesses.md) | A trial of witnesses and recovery by a careless operator |
| [trial-of-the-promises.md](trial-of-the-promises.md) | A trial of the promises under faults |
| [trial-of-the-way-back.md](trial-of-the-way-back.md) | A trial of the way back and of the validators' trial |
| [trial-of-the-pace-and-the-pool.md](trial-of-the-pace-and-the-pool.md) | A trial of the pace, the pool and the fold |
| [second-trial-of-authoring.md](second-trial-of-authoring.md) | Second trial of authoring |
| [trial-of-syncs-and-archive.md](trial-of-syncs-and-archive.md) | A trial of fewer syncs, sync in place, the archive and the block time |
| [trial-of-a-banks-day.md](trial-of-a-banks-day.md) | A trial of a bank's day |
| [trial-of-work-across-accounts.md](trial-of-work-across-accounts.md) | A new author's trial of work across accounts |
| [trial-of-the-promises-on-60-machines.md](trial-of-the-promises-on-60-machines.md) | The promises under faults on 60 machines, for 0.7.0 |
| [trial-of-the-promises-on-60-machines-for-0.9.0.md](trial-of-the-promises-on-60-machines-for-0.9.0.md) | The same for 0.9.0, with faults in the notice and at the splice |
| [leads-of-the-fixes-testers.md](leads-of-the-fixes-testers.md) | What the testers of the fixes suspected and did not try |
| [leads-on-the-later-fixes.md](leads-on-the-later-fixes.md) | What readers and testers of the later fixes suspected |
| [contradictions-in-the-manual.md](contradictions-in-the-manual.md) | The twelve contradictions in 0.7.0's manual |
| [forced-triggers.md](forced-triggers.md) | Tests for triggers that no test forced (K166) |
| [what-is-still-untried.md](what-is-still-untried.md) | What 0.7.0 had never tried, and what still is untried (K156, K167, K168) |
| [traced-seeds.md](traced-seeds.md) | The failing seeds of 0.7.0, traced (K148 to K154) |
| [third-outside-tests.md](third-outside-tests.md) | What outside tests of commit 1cd20c70 covered |
| [verdicts.md](verdicts.md) | A verdict on each suspected bug of 0.7.0 |
| [seeds-of-0.8.0.md](seeds-of-0.8.0.md) | The seeds of 0.8.0 |
| [overruns-in-the-seeds-of-0.8.0.md](overruns-in-the-seeds-of-0.8.0.md) | Overruns, short blocks and late returns in the seeds of 0.8.0 |
| [seeds-with-saved-staging.md](seeds-with-saved-staging.md) | New seeds with saved staging and the splice |
| [seeds-of-0.9.0.md](seeds-of-0.9.0.md) | The seeds of 0.9.0, and what a seed costs |
| [release-0.8.0.md](release-0.8.0.md) | The checks before 0.8.0's release |
| [release-0.9.0.md](release-0.9.0.md) | The checks before 0.9.0's release, and the commit of each new format |
| [fourth-outside-tests.md](fourth-outside-tests.md) | What outside tests of commit f3edb2fa covered |
| [outside-test-of-envelopes.md](outside-test-of-envelopes.md) | Attempts to make a payment in an envelope run twice, vanish or leak |
| [seeds-that-might-be-unsafe.md](seeds-that-might-be-unsafe.md) | Six seeds that might have been failures of safety |
| [trial-of-upgrades-and-owners.md](trial-of-upgrades-and-owners.md) | A test of the trial and of the check on owners |
| [trial-of-the-raise-and-reads.md](trial-of-the-raise-and-reads.md) | A trial of the raise, payments' identity and agreed reads |
| [trial-of-clocks-and-forks.md](trial-of-clocks-and-forks.md) | A trial of clocks, words and followers |
| [trial-of-archives-and-corrections.md](trial-of-archives-and-corrections.md) | A trial of the one archive, of corrections beside payments, and of foundings |
| [trial-of-the-promises-under-protocol-6.md](trial-of-the-promises-under-protocol-6.md) | A trial of the promises under protocol 6 |
| [trial-of-an-own-ledger.md](trial-of-an-own-ledger.md) | `upgrade run` survived a kill in every step, and its folder keeps too much after a stop |
| [second-trial-of-an-own-ledger.md](second-trial-of-an-own-ledger.md) | On a founded network, an upgrade takes a third of the commands of 0.8.0, and the founding 70% |
| [trial-of-the-promises-with-tiles.md](trial-of-the-promises-with-tiles.md) | Clients' records under faults, and in an update from 0.8.0, with tiles and reservations |
| [trial-of-saved-staging-and-the-splice.md](trial-of-saved-staging-and-the-splice.md) | Clients' records while staged work is killed, damaged and put back |
| [trial-of-the-promises-for-0.9.0.md](trial-of-the-promises-for-0.9.0.md) | Clients' records with payment ids, kills at commits and small tile caches, and 119 outside scripts |
| [cost-of-the-first-fixes-for-0.10.0.md](cost-of-the-first-fixes-for-0.10.0.md) | What the first fixes for 0.10.0 cost |
| [first-fixes-for-0.10.0.md](first-fixes-for-0.10.0.md) | The first fixes for 0.10.0: what is open, what was measured and what was not |
| [bad-day-for-0.10.0.md](bad-day-for-0.10.0.md) | The bad day on 60 machines, for 0.10.0 |
| [speed-of-0.10.0-beside-0.9.0.md](speed-of-0.10.0-beside-0.9.0.md) | The speed of 0.10.0 beside 0.9.0 |
| [speed-work-for-0.10.0.md](speed-work-for-0.10.0.md) | The work on speed for 0.10.0: what is open, what was measured and what was not |
