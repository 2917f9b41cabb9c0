# Journal

One file for each bug, and one for each key decision: the problem, the options with their numbers, what failed, and the choice. Figures here are
those of the day of the decision. [docs/](../docs) has the current ones, and [experiments/](../experiments) the designs that lost.

- The design: [decisions](#decisions), [measurements](#measurements).
- The checks: [trials, reviews and verdicts](#trials-reviews-and-verdicts); [changed tests](#changed-tests).
- [Bugs](#bugs): [budget](#budget), [checks](#checks), [clients](#clients), [clocks](#clocks), [corrections](#corrections), [followers](#followers), [governance](#governance), [import](#import), [membership](#membership), [modules](#modules), [operations](#operations), [pool](#pool), [recovery](#recovery), [restarts](#restarts), [storage](#storage).

## Decisions

| File | Decision |
|---|---|
| [lazy-or-scheduled.md](decisions/lazy-or-scheduled.md) | Convert items both on access and by a sweep |
| [fold.md](decisions/fold.md) | Convert a small account at once, and a large one by a job that only its own requests wait for |
| [correction.md](decisions/correction.md) | Correct a wrong conversion by operators' calls that are computed from the ledger of H-1 |
| [protocol-versions.md](decisions/protocol-versions.md) | Keep the version of the node's rules in a record of its own, and change it by a motion |
| [pace.md](decisions/pace.md) | Every validator sweeps ahead and reports its times, and the leader chooses the steps from those. The next entry replaced this controller |
| [staged-pace.md](decisions/staged-pace.md) | Stage the sweep in idle time, and follow the slowest validator within a bound |
| [producer.md](decisions/producer.md) | Decide all work on blocks in one state machine without I/O |
| [metering.md](decisions/metering.md) | Inject our own gas and stack counters, and leave wasmtime only to compile and run |
| [instance-reset.md](decisions/instance-reset.md) | Make an instance fresh by restoring only the memory that a call wrote |
| [call-totals.md](decisions/call-totals.md) | Check in the host that each call's own writes keep the totals |
| [authoring.md](decisions/authoring.md) | Embed the SDK in the program, and copy it into an author's project |
| [execution-speed.md](decisions/execution-speed.md) | Check signatures in wide batches, keep calls serial, and prepare the next ones meanwhile. The next entry made calls parallel |
| [parallel-calls.md](decisions/parallel-calls.md) | Run calls ahead of their turn on all cores, and keep a result only if what it read still holds |
| [fold-calls.md](decisions/fold-calls.md) | Note once which old accounts have no entries, and run calls without allocating for each |
| [payment-path.md](decisions/payment-path.md) | Top a block up while it is built, propose it early, and check each signature once |
| [state-root-and-store.md](decisions/state-root-and-store.md) | A binary Merkle trie with fat leaves, in our own append-only files |
| [store-speed.md](decisions/store-speed.md) | Speed up the store without changing its roots or files |
| [patches.md](decisions/patches.md) | Keep a page's small changes in its parent's record, and keep the device busy when the state outgrows memory |
| [deltas.md](decisions/deltas.md) | Keep branches indexed in memory, and write only their changed children |
| [staging.md](decisions/staging.md) | Convert ahead of the cursor in idle time, let blocks adopt the pages, and keep swept bulk under patches |
| [state-sync.md](decisions/state-sync.md) | Keep history in checksummed logs, and move state as subtrees that are checked one by one |
| [consensus-library.md](decisions/consensus-library.md) | Use commonware's Simplex, and execute a block before the vote that finalizes it |
| [coming-back.md](decisions/coming-back.md) | A restarted validator asks its peers before it trusts its own vote record |
| [who-may-clear-a-muster.md](decisions/who-may-clear-a-muster.md) | Only more than f original homes let the validators resume |
| [a-recovery-is-a-proposal.md](decisions/a-recovery-is-a-proposal.md) | A recovery is a proposal until its term seals a block |
| [no-block-is-erased.md](decisions/no-block-is-erased.md) | Only pruning and a restore remove a block |
| [recovery-time.md](decisions/recovery-time.md) | A returning node times a replay against a state sync, and takes the faster |
| [going-back.md](decisions/going-back.md) | A node remembers the highest block that it held, and a new chain gets a new id |
| [terms.md](decisions/terms.md) | Run consensus anew for each set of validators, and for each recovery |
| [chain-of-trust.md](decisions/chain-of-trust.md) | Prove each next set of validators by a seal and a Merkle proof |
| [clocks.md](decisions/clocks.md) | Stamp a block with a time that a quorum's clocks have reached |
| [thousand-validators.md](decisions/thousand-validators.md) | Send certificates to a few peers, skip dead leaders at once, and repeat less as the network grows |
| [pool-and-forwarding.md](decisions/pool-and-forwarding.md) | Forward transactions to leaders, and refuse an overload as it arrives |
| [block-first.md](decisions/block-first.md) | Serving, checking and replaying wait for their turn, so that a block has both cores |
| [http-api.md](decisions/http-api.md) | A node that is behind refuses, and each kind of request has room of its own |
| [proofs-and-feed.md](decisions/proofs-and-feed.md) | Prove a read by running the query on proven pages, and give the feed a cursor that holds on every node |
| [paying-once.md](decisions/paying-once.md) | A client signs afresh only when the old bytes can never run |
| [signs-without-terminal.md](decisions/signs-without-terminal.md) | Without a terminal, naming the key is the consent |
| [operating.md](decisions/operating.md) | Found a network from signed cards, and count each address's requests by the second |
| [health.md](decisions/health.md) | The server makes one list of notices for every surface, and nothing waits for the log |
| [offline-reference.md](decisions/offline-reference.md) | The reference converts the state of H-1 in one pass, and replays the calls up to F |
| [rehearsal-time.md](decisions/rehearsal-time.md) | A rehearsal gives a range, whose upper end is the pace policy's answer to doubled costs |
| [offline-tools.md](decisions/offline-tools.md) | Rehearse on the node's own block production, and convert offline in runs |
| [false-passes.md](decisions/false-passes.md) | Fail, and do not only warn, on five kinds of mistake that the tools had passed |
| [tool-times.md](decisions/tool-times.md) | Pass rows between the offline tools' threads in packed buffers |
| [checking-answers.md](decisions/checking-answers.md) | Record every answer, and judge it afterwards against a second implementation |
| [steady-clocks.md](decisions/steady-clocks.md) | Steady clocks |
| [client-checkpoints.md](decisions/client-checkpoints.md) | Clients carry a sealed header in an HTTP header |
| [detection-by-seals.md](decisions/detection-by-seals.md) | Anybody who holds a seal can stop a fork from being served |
| [node-parts-and-lifecycle.md](decisions/node-parts-and-lifecycle.md) | The node's state gets owners |
| [one-comparison-of-histories.md](decisions/one-comparison-of-histories.md) | One function compares histories |
| [schemas-and-expectations.md](decisions/schemas-and-expectations.md) | Modules carry a schema and their author's expectations |
| [signer.md](decisions/signer.md) | The right to sign rests on a mark in memory |
| [two-urls.md](decisions/two-urls.md) | With two URLs both nodes decide, and the feed needs witnesses |
| [what-a-draft-can-prove.md](decisions/what-a-draft-can-prove.md) | A draft says "none lost" only if that holds against f liars |
| [checks-know-a-networks-rules.md](decisions/checks-know-a-networks-rules.md) | One comparison for every network's records, calls and queries |
| [where-marks-are-kept.md](decisions/where-marks-are-kept.md) | Where marks are kept, and how operators handle them |
| [one-simulator.md](decisions/one-simulator.md) | One simulator, and seeded disasters on whole nodes |
| [ci-in-lanes.md](decisions/ci-in-lanes.md) | CI in lanes |
| [limits-and-expected-failures.md](decisions/limits-and-expected-failures.md) | Which expected failures are limits |
| [last-gaps-in-marks.md](decisions/last-gaps-in-marks.md) | Three gaps that marks left open |
| [pool-rules.md](decisions/pool-rules.md) | The pool in six rules |
| [damaged-staged-files.md](decisions/damaged-staged-files.md) | Damaged staged files, and heavy blocks without a stager |
| [one-timekeeper.md](decisions/one-timekeeper.md) | One set of rules for the budget and for returns |
| [a-way-back.md](decisions/a-way-back.md) | A way back from an upgrade |
| [pace-for-those-present.md](decisions/pace-for-those-present.md) | The pace follows the validators that are present |
| [fold-item-cost.md](decisions/fold-item-cost.md) | Fold accounts in runs, and read their pages once |
| [fold-unnoticed.md](decisions/fold-unnoticed.md) | Start a fold with its giants, and take its census before H |
| [item-cost.md](decisions/item-cost.md) | The cost of an item |
| [member-keys.md](decisions/member-keys.md) | Members that outlive their keys |
| [privacy.md](decisions/privacy.md) | Privacy between members |
| [real-migrations.md](decisions/real-migrations.md) | Which of 34 real migrations fit |
| [scheduled-calls.md](decisions/scheduled-calls.md) | Scheduled calls, and a changeover made of calls |
| [capacity.md](decisions/capacity.md) | Twice the payments |
| [changing-the-block-time.md](decisions/changing-the-block-time.md) | The block time changes by a motion, and a transaction can outlive 100 blocks |
| [fewer-syncs.md](decisions/fewer-syncs.md) | A block makes about a dozen syncs, and waits for three |
| [postings.md](decisions/postings.md) | Postings ride with the receipts, and the sweep makes none |
| [statements.md](decisions/statements.md) | The index of statements is a seed plus postings, in fjall |
| [short-blocks.md](decisions/short-blocks.md) | The sweep between short blocks |
| [keeping-history.md](decisions/keeping-history.md) | Packing the history, and archiving it |
| [sync-in-place.md](decisions/sync-in-place.md) | A state sync that works in place, over several connections |
| [registers.md](decisions/registers.md) | Indexes, sums and pots in the host |
| [tools-that-stream.md](decisions/tools-that-stream.md) | Offline tools that need little disk |
| [pinned-formats.md](decisions/pinned-formats.md) | Every format of 0.8.0, and the test that pins it |
| [a-manual-for-strangers.md](decisions/a-manual-for-strangers.md) | A manual for strangers |
| [dashboard.md](decisions/dashboard.md) | One page for upgrade day |
| [ordinary-setups.md](decisions/ordinary-setups.md) | Slow links, new disks, real buckets and expiring certificates |
| [steady-tests.md](decisions/steady-tests.md) | Reserving a devnet's ports, and making overload in tests certain |
| [full-trial-and-shadow-run.md](decisions/full-trial-and-shadow-run.md) | The full trial and the shadow run |
| [what-0-7-0-keeps-of-0-6-0.md](decisions/what-0-7-0-keeps-of-0-6-0.md) | Which code for peers of 0.6.0 had to stay |
| [real-custody-in-the-simulator.md](decisions/real-custody-in-the-simulator.md) | The simulator runs the real custody of marks |
| [what-no-node-can-tell.md](decisions/what-no-node-can-tell.md) | Forks and waits that no rule can tell from their harmless twins |
| [nothing-unchecked-goes-live.md](decisions/nothing-unchecked-goes-live.md) | A validator is ready only after a complete trial, and a motion names the module that it replaces |
| [owners-in-the-state.md](decisions/owners-in-the-state.md) | Check a conversion's owner as its money is checked, and list a declared change in the state |
| [reads-need-agreement.md](decisions/reads-need-agreement.md) | Take a read, a height or a checkpoint only from as many nodes as an outcome |
| [protocol-raises-itself.md](decisions/protocol-raises-itself.md) | Have a leader schedule the newest protocol once every validator has it |
| [one-identity.md](decisions/one-identity.md) | Give a payment one identity, whatever its start |
| [paying-a-file.md](decisions/paying-a-file.md) | The pool holds an envelope's calls one by one, and a file's first envelope ties its payment id to the whole file |
| [envelopes-and-payment-ids.md](decisions/envelopes-and-payment-ids.md) | The formats of envelopes and payment ids, how they meet other features, and what they cost |
| [evidence-of-forks.md](decisions/evidence-of-forks.md) | Count earlier seals, tie marks to their files, and have followers ask a fresh quorum |
| [time-travels-with-the-mark.md](decisions/time-travels-with-the-mark.md) | Have the witness keep the time through an outage |
| [one-archive.md](decisions/one-archive.md) | Keep one archive: every block, and ordinary snapshots |
| [unproven-blocks.md](decisions/unproven-blocks.md) | Keep blocks that only former validators' seals support outside the archive |
| [rereading-staged-bytes.md](decisions/rereading-staged-bytes.md) | Read staged bytes again before a checkpoint saves them |
| [list-of-writes.md](decisions/list-of-writes.md) | List writes in the state during a correction, so that it needs no hold |
| [nothing-guessed-at-a-founding.md](decisions/nothing-guessed-at-a-founding.md) | Have users name a file's escapes, and let a genesis start held |
| [tiles.md](decisions/tiles.md) | Keep the headers as the trie's own leaves of 4 KiB, and change them in place |
| [memory.md](decisions/memory.md) | The page cache holds the ledger, and tiles get only what an upgrade would leave over |
| [calls-on-real-machines.md](decisions/calls-on-real-machines.md) | Look payment ids up together, and why two cores have no idle one to give a block |
| [one-pass.md](decisions/one-pass.md) | Give each call its turn at each account, in place of guessing and settling |
| [no-forecasts.md](decisions/no-forecasts.md) | Give blocks fixed limits, and move the cursor by what validators report as staged |
| [honest-weight.md](decisions/honest-weight.md) | One honest weight, and a capacity that operators choose |
| [reservations.md](decisions/reservations.md) | Make a 202 a reservation in a block of known weight |
| [convert-once.md](decisions/convert-once.md) | End a chunk at a key, adopt it in one splice, and build registers whole |
| [notice.md](decisions/notice.md) | Size the notice for the slowest validator, and spare that one the shadow run |
| [saved-staging.md](decisions/saved-staging.md) | Convert from the upload on, keep that work level, and save it |
| [staging-beyond-the-cache.md](decisions/staging-beyond-the-cache.md) | Cache and level only the staged work that the next chunks take |
| [reading-ahead-in-a-fold.md](decisions/reading-ahead-in-a-fold.md) | Keep a fold's payments off the disk inside their block |
| [cheap-trial.md](decisions/cheap-trial.md) | Convert in runs in the trial, and check the stored bytes |
| [own-ledger.md](decisions/own-ledger.md) | Start a chain on one's own rules, and check each imported record by exporting it again |
| [access-log.md](decisions/access-log.md) | Log one line for each client, route and second, in three files with bounds of their own |
| [fewer-things-to-learn.md](decisions/fewer-things-to-learn.md) | Group the help by reader, issue certificates, name a slow witness, and give three words one meaning each |
| [one-command-for-an-upgrade.md](decisions/one-command-for-an-upgrade.md) | Carry out the runbook from a folder of steps that are safe to repeat |
| [simpler-code.md](decisions/simpler-code.md) | Name state by what it is, keep the limits on callers in one module, and keep the guards for old protocols |

## Measurements

| File | Subject |
|---|---|
| [regions-on-one-machine.md](runs/regions-on-one-machine.md) | A benchmark of 13 uneven validators that 0.8.0 fails, and the old pace beside the new |
| [cost-of-the-fixes-of-wrong-answers.md](runs/cost-of-the-fixes-of-wrong-answers.md) | The fixes of wrong answers beside 0.8.0 |
| [cost-of-the-api.md](runs/cost-of-the-api.md) | The HTTP server has no part worth a new design |
| [cost-of-marks-and-schemas.md](runs/cost-of-marks-and-schemas.md) | What marks, steady clocks and schemas cost the main job |
| [bad-day.md](runs/bad-day.md) | The bad day on 60 machines |
| [where-the-time-goes.md](runs/where-the-time-goes.md) | Each phase of the bad day beside its limit, and what the machines did meanwhile |
| [runs-of-0.9.0.md](runs/runs-of-0.9.0.md) | The bad day and the peak on 60 machines, before and after the last fixes of 0.9.0 |
| [cost-of-a-peer.md](runs/cost-of-a-peer.md) | What each peer costs |
| [whole-job-at-marrows-size.md](runs/whole-job-at-marrows-size.md) | The whole job on 120 million accounts |
| [read-speed.md](runs/read-speed.md) | Reads and proofs on one core |
| [runs-from-0.5-to-0.7.md](runs/runs-from-0.5-to-0.7.md) | Measurements of 0.5.0, and of the builds that led to 0.7.0 |
| [thousand-validators-again.md](runs/thousand-validators-again.md) | A thousand validators on 0.7.0 |
| [feature-times.md](runs/feature-times.md) | The time that each feature of 0.7.0 takes |
| [first-version.md](runs/first-version.md) | Timing the first version, which later ones are measured against |
| [cost-of-0.6.md](runs/cost-of-0.6.md) | Timing the fixes of 0.6.0 against 0.5.0 |
| [earlier-runs.md](runs/earlier-runs.md) | Benchmarks of earlier versions: Marrow's size, high rates, the Polkadot SDK, a fold's blocks, the store and the tools |
| [upgrade-day.md](runs/upgrade-day.md) | Playing through an upgrade on real processes, with timed scenarios |
| [sixty-validators.md](runs/sixty-validators.md) | Migrating 20 million accounts on 60 two-core machines |
| [cost-of-the-members-fixes.md](runs/cost-of-the-members-fixes.md) | What the fixes against one member's calls cost |
| [cost-of-the-later-fixes.md](runs/cost-of-the-later-fixes.md) | What the fixes of the API and the pace cost |
| [cost-of-the-reserve.md](runs/cost-of-the-reserve.md) | What the reserve, and downloads in turn, cost |
| [cost-of-the-margin.md](runs/cost-of-the-margin.md) | What the margin, the lists of owners and the guards against panics cost |
| [cost-of-0.8.md](runs/cost-of-0.8.md) | What 0.8.0's fixes cost in capacity, memory and availability |
| [cost-of-the-door.md](decisions/cost-of-the-door.md) | What a call costs before its block |
| [cheap-calls-beside-0.8.0.md](runs/cheap-calls-beside-0.8.0.md) | Tiles and one pass miss five of six musts |
| [comparing-records-costs-the-modules-time.md](runs/comparing-records-costs-the-modules-time.md) | A full comparison of records costs what the modules take |
| [comparing-in-batches.md](decisions/comparing-in-batches.md) | Compare records in batches, on a module that counts only a bound of its gas |
| [one-read.md](decisions/one-read.md) | The reference follows the sweep, and recounts only what calls have changed |

## Trials, reviews and verdicts

| File | Subject |
|---|---|
| [scripts-of-0.8.0.md](runs/scripts-of-0.8.0.md) | The scripts of earlier bugs before 0.8.0's release |
| [verdicts-on-forks.md](runs/verdicts-on-forks.md) | Which suspected forks remain open |
| [release-0.7.0.md](runs/release-0.7.0.md) | The checks before 0.7.0's release |
| [newcomer-operator.md](runs/newcomer-operator.md) | An operator's trial of the ceremony and the dashboard |
| [newcomer-developer.md](runs/newcomer-developer.md) | A newcomer's trial: a bank's developer |
| [newcomer-author.md](runs/newcomer-author.md) | An author's trial of a way back and a pot |
| [seeds-of-the-release.md](runs/seeds-of-the-release.md) | The simulator's seeds for 0.7.0 |
| [bugs-found-by-simulation.md](runs/bugs-found-by-simulation.md) | Simulating whole clusters from a seed |
| [changes-of-roster-by-seed.md](runs/changes-of-roster-by-seed.md) | Changing the roster from a seed, with crashes at an epoch's end |
| [bugs-found-by-chaos.md](runs/bugs-found-by-chaos.md) | Injecting faults into real processes |
| [wide-area-faults.md](runs/wide-area-faults.md) | Injecting faults on separate machines in four regions |
| [fuzzing.md](runs/fuzzing.md) | Fuzzing the parsers and the rewriter, and testing the fuzzer with planted bugs |
| [review-findings.md](runs/review-findings.md) | A model's reading of code that it had not written |
| [review-of-0.5.md](runs/review-of-0.5.md) | A model's review of the change from 0.4.0: how time is counted, and which tests changed |
| [contradictions.md](runs/contradictions.md) | A model's list of places where the manual contradicted itself |
| [dependencies-runtime.md](runs/dependencies-runtime.md) | Reading the runtime, the signatures and the API beside their libraries' source |
| [dependencies-consensus.md](runs/dependencies-consensus.md) | A model's reading of consensus and the node against commonware's source |
| [newcomer-trials.md](runs/newcomer-trials.md) | A model's trials as an author and an operator, from the docs alone |
| [trial-of-authoring.md](runs/trial-of-authoring.md) | A trial of the authoring guide |
| [trial-of-clients-and-commands.md](runs/trial-of-clients-and-commands.md) | A trial of the clients and the operators' commands |
| [trial-of-witnesses.md](runs/trial-of-witnesses.md) | A trial of witnesses and recovery by a careless operator |
| [trial-of-the-promises.md](runs/trial-of-the-promises.md) | A trial of the promises under faults |
| [trial-of-the-way-back.md](runs/trial-of-the-way-back.md) | A trial of the way back and of the validators' trial |
| [trial-of-the-pace-and-the-pool.md](runs/trial-of-the-pace-and-the-pool.md) | A trial of the pace, the pool and the fold |
| [second-trial-of-authoring.md](runs/second-trial-of-authoring.md) | Second trial of authoring |
| [trial-of-syncs-and-archive.md](runs/trial-of-syncs-and-archive.md) | A trial of fewer syncs, sync in place, the archive and the block time |
| [trial-of-a-banks-day.md](runs/trial-of-a-banks-day.md) | A trial of a bank's day |
| [trial-of-work-across-accounts.md](runs/trial-of-work-across-accounts.md) | A new author's trial of work across accounts |
| [trial-of-the-promises-on-60-machines.md](runs/trial-of-the-promises-on-60-machines.md) | The promises under faults on 60 machines, for 0.7.0 |
| [trial-of-the-promises-on-60-machines-for-0.9.0.md](runs/trial-of-the-promises-on-60-machines-for-0.9.0.md) | The same for 0.9.0, with faults in the notice and at the splice |
| [leads-of-the-fixes-testers.md](runs/leads-of-the-fixes-testers.md) | What the testers of the fixes suspected and did not try |
| [leads-on-the-later-fixes.md](runs/leads-on-the-later-fixes.md) | What readers and testers of the later fixes suspected |
| [contradictions-in-the-manual.md](runs/contradictions-in-the-manual.md) | The twelve contradictions in 0.7.0's manual |
| [forced-triggers.md](runs/forced-triggers.md) | Tests for triggers that no test forced (K166) |
| [what-is-still-untried.md](runs/what-is-still-untried.md) | What 0.7.0 had never tried, and what still is untried (K156, K167, K168) |
| [traced-seeds.md](runs/traced-seeds.md) | The failing seeds of 0.7.0, traced (K148 to K154) |
| [third-outside-tests.md](runs/third-outside-tests.md) | What outside tests of commit 1cd20c70 covered |
| [verdicts.md](runs/verdicts.md) | A verdict on each suspected bug of 0.7.0 |
| [seeds-of-0.8.0.md](runs/seeds-of-0.8.0.md) | The seeds of 0.8.0 |
| [overruns-in-the-seeds-of-0.8.0.md](runs/overruns-in-the-seeds-of-0.8.0.md) | Overruns, short blocks and late returns in the seeds of 0.8.0 |
| [seeds-with-saved-staging.md](runs/seeds-with-saved-staging.md) | New seeds with saved staging and the splice |
| [seeds-of-0.9.0.md](runs/seeds-of-0.9.0.md) | The seeds of 0.9.0, and what a seed costs |
| [release-0.8.0.md](runs/release-0.8.0.md) | The checks before 0.8.0's release |
| [fourth-outside-tests.md](runs/fourth-outside-tests.md) | What outside tests of commit f3edb2fa covered |
| [outside-test-of-envelopes.md](runs/outside-test-of-envelopes.md) | Attempts to make a payment in an envelope run twice, vanish or leak |
| [seeds-that-might-be-unsafe.md](runs/seeds-that-might-be-unsafe.md) | Six seeds that might have been failures of safety |
| [trial-of-upgrades-and-owners.md](runs/trial-of-upgrades-and-owners.md) | A test of the trial and of the check on owners |
| [trial-of-the-raise-and-reads.md](runs/trial-of-the-raise-and-reads.md) | A trial of the raise, payments' identity and agreed reads |
| [trial-of-clocks-and-forks.md](runs/trial-of-clocks-and-forks.md) | A trial of clocks, words and followers |
| [trial-of-archives-and-corrections.md](runs/trial-of-archives-and-corrections.md) | A trial of the one archive, of corrections beside payments, and of foundings |
| [trial-of-the-promises-under-protocol-6.md](runs/trial-of-the-promises-under-protocol-6.md) | A trial of the promises under protocol 6 |
| [trial-of-an-own-ledger.md](runs/trial-of-an-own-ledger.md) | `upgrade run` survived a kill in every step, and its folder keeps too much after a stop |
| [second-trial-of-an-own-ledger.md](runs/second-trial-of-an-own-ledger.md) | On a founded network, an upgrade takes a third of the commands of 0.8.0, and the founding 70% |
| [trial-of-the-promises-with-tiles.md](runs/trial-of-the-promises-with-tiles.md) | Clients' records under faults, and in an update from 0.8.0, with tiles and reservations |
| [trial-of-saved-staging-and-the-splice.md](runs/trial-of-saved-staging-and-the-splice.md) | Clients' records while staged work is killed, damaged and put back |

## Changed tests

| File | Subject |
|---|---|
| [changed-tests-history.md](changed-tests/changed-tests-history.md) | The tests that the fixes to backups and archives changed |
| [changed-tests-clocks.md](changed-tests/changed-tests-clocks.md) | Changed tests: clocks and proofs |
| [changed-tests-upgrades.md](changed-tests/changed-tests-upgrades.md) | Tests that changed with the fixes to upgrades |
| [check-of-the-pace-tests.md](changed-tests/check-of-the-pace-tests.md) | A check of the tests that the new pace replaced |
| [review-of-changed-tests.md](changed-tests/review-of-changed-tests.md) | A model's reading of the tests that fixes changed |
| [changed-tests-forks.md](changed-tests/changed-tests-forks.md) | Tests that changed with the rules for words and marks |
| [replaced-tests-node.md](changed-tests/replaced-tests-node.md) | Tests that changed when the node's state got owners |
| [replaced-tests-clients.md](changed-tests/replaced-tests-clients.md) | Tests that were replaced or deleted with the clients' and the dashboard's fixes |
| [replaced-tests-marks.md](changed-tests/replaced-tests-marks.md) | Tests that were replaced when marks took the place of birthmarks |
| [replaced-tests-recovery.md](changed-tests/replaced-tests-recovery.md) | Tests that changed with the rules of recovery |
| [replaced-tests-authoring.md](changed-tests/replaced-tests-authoring.md) | Authoring tests that changed with schemas |
| [replaced-tests-offline.md](changed-tests/replaced-tests-offline.md) | Tests of the offline tools that changed with schemas |
| [replaced-tests-simulation.md](changed-tests/replaced-tests-simulation.md) | Tests that were replaced when the simulators became one |
| [replaced-tests-witness.md](changed-tests/replaced-tests-witness.md) | Tests that were replaced when witnesses took the place of birthmarks |
| [review-of-replaced-tests.md](changed-tests/review-of-replaced-tests.md) | Review of the replaced tests and the safety argument |
| [replaced-tests-disasters.md](changed-tests/replaced-tests-disasters.md) | Checks that changed with the fixes to the seeded disasters |
| [replaced-tests-pace.md](changed-tests/replaced-tests-pace.md) | Tests that were replaced with the pace |
| [replaced-tests-trial.md](changed-tests/replaced-tests-trial.md) | Tests that the full trial changed |
| [replaced-tests-pool.md](changed-tests/replaced-tests-pool.md) | Tests that changed with the pool's rules |
| [replaced-tests-fold.md](changed-tests/replaced-tests-fold.md) | Tests that changed when giants got their jobs at H |
| [replaced-tests-checkers.md](changed-tests/replaced-tests-checkers.md) | Two checkers that were wrong |
| [replaced-tests-sync.md](changed-tests/replaced-tests-sync.md) | Tests that changed when state sync stopped starting over |
| [replaced-tests-postings.md](changed-tests/replaced-tests-postings.md) | Tests that postings changed |
| [replaced-tests-tools.md](changed-tests/replaced-tests-tools.md) | Tests that were replaced when the tools began to stream |
| [replaced-tests-dashboard.md](changed-tests/replaced-tests-dashboard.md) | Tests that the new dashboard changed |
| [replaced-tests-seeds.md](changed-tests/replaced-tests-seeds.md) | Seeded tests and checkers that changed for the release |
| [review-of-late-test-edits.md](changed-tests/review-of-late-test-edits.md) | A second reading of late edits to tests |
| [changed-tests-access.md](changed-tests/changed-tests-access.md) | Tests that changed with the closed default, and the second reading of all changes |
| [changed-tests-server.md](changed-tests/changed-tests-server.md) | Tests that changed with the fixes of the API |
| [changed-tests-books.md](changed-tests/changed-tests-books.md) | Tests that changed with the fixes to a bank's books |
| [changed-tests-archive.md](changed-tests/changed-tests-archive.md) | Tests that changed with the fixes to the history archive and to halts |
| [changed-tests-budget.md](changed-tests/changed-tests-budget.md) | Tests that changed with the fixes of the budget and the pool |
| [changed-tests-node.md](changed-tests/changed-tests-node.md) | Tests that changed with protocol 5 and the end of 0.6.0, and weakened ones that were restored |
| [second-reading-of-later-tests.md](changed-tests/second-reading-of-later-tests.md) | Second reading of the tests that changed with protocol 5's later fixes |
| [restored-tests.md](changed-tests/restored-tests.md) | The 26 tests that 0.7.0 weakened |
| [third-reading-of-changed-tests.md](changed-tests/third-reading-of-changed-tests.md) | A second reading of the changed tests, from 7d249d29 to ec56d9c3 |
| [changed-tests-clocks-and-history.md](changed-tests/changed-tests-clocks-and-history.md) | Changes to existing tests of clocks and history |
| [changed-tests-tests.md](changed-tests/changed-tests-tests.md) | Changes to the simulator's tests and checkers |
| [changed-tests-judges.md](changed-tests/changed-tests-judges.md) | Changes to `load`'s judge, and to the tests around it |
| [weakened-ci.md](changed-tests/weakened-ci.md) | What 0.7.0 weakened in CI, and the bugs that this hid |
| [fourth-reading-of-changed-tests.md](changed-tests/fourth-reading-of-changed-tests.md) | The fourth reading of changed tests |
| [fifth-reading-of-changed-tests.md](changed-tests/fifth-reading-of-changed-tests.md) | The fifth reading of changed tests |
| [changed-tests-for-0.8.0-release.md](changed-tests/changed-tests-for-0.8.0-release.md) | Tests that changed with 0.8.0's pins and archive |
| [changed-tests-for-0.8.0-books.md](changed-tests/changed-tests-for-0.8.0-books.md) | Tests of feeds and statements that changed for 0.8.0 |
| [changed-tests-for-0.8.0-core.md](changed-tests/changed-tests-for-0.8.0-core.md) | Tests of consensus, clocks and the engine that changed for 0.8.0 |
| [changed-tests-for-0.8.0-judges.md](changed-tests/changed-tests-for-0.8.0-judges.md) | Tests and judges that changed for 0.8.0: the simulator and restored checks |
| [changed-tests-for-0.8.0-store.md](changed-tests/changed-tests-for-0.8.0-store.md) | Tests of storage and offline tools that changed for 0.8.0 |
| [changed-tests-for-wrong-answers.md](changed-tests/changed-tests-for-wrong-answers.md) | A second reading of the tests that changed with the fixes to wrong answers |
| [changed-tests-for-cheap-calls-and-budget.md](changed-tests/changed-tests-for-cheap-calls-and-budget.md) | A second reading of the tests that changed with cheap calls, the budget and reservations |
| [changed-tests-for-convert-once-and-peak.md](changed-tests/changed-tests-for-convert-once-and-peak.md) | A second reading of the tests that changed with converting once, honest weights and envelopes |

## Bugs

Each file says who found the bug, how it showed, its cause, the fix, its test and its cost. [The README](../README.md#known-issues) lists those that are open.

### Budget

| File | Bug |
|---|---|
| [budget-in-simulation.md](bugs/budget/budget-in-simulation.md) | Seeds of the simulation passed the budget |
| [burst-of-holds.md](bugs/budget/burst-of-holds.md) | A burst of holds passed the budget |
| [cleaner-falls-behind.md](bugs/budget/cleaner-falls-behind.md) | Under holds with memos, the state took 1.8 times its live size |
| [dear-step.md](bugs/budget/dear-step.md) | One very dear step passes the budget if it is not staged |
| [escaped-memos-overrun-every-validator.md](bugs/budget/escaped-memos-overrun-every-validator.md) | 600 dear calls overran validators |
| [expiring-holds-shut-out-payments.md](bugs/budget/expiring-holds-shut-out-payments.md) | Expiring holds left room for only 500 payments |
| [failing-stager.md](bugs/budget/failing-stager.md) | A validator whose stager failed passed its budget |
| [half-speed-in-fold.md](bugs/budget/half-speed-in-fold.md) | A validator at half speed overran block H |
| [index-overrun.md](bugs/budget/index-overrun.md) | A block passed the budget while an index was built |
| [k134-long-lived-outcomes-weigh-nothing.md](bugs/budget/k134-long-lived-outcomes-weigh-nothing.md) | A long-lived call's outcome weighed nothing |
| [k145-swept-passes-the-ceiling.md](bugs/budget/k145-swept-passes-the-ceiling.md) | `swept` rose by more than the ceiling (no bug) |
| [k150-several-steps-that-cannot-be-staged.md](bugs/budget/k150-several-steps-that-cannot-be-staged.md) | A leader took more steps that cannot be staged than a returning validator could run |
| [late-commits-after-a-restart.md](bugs/budget/late-commits-after-a-restart.md) | A restarted validator can commit nothing for 5 s, while it votes |
| [lightened-step.md](bugs/budget/lightened-step.md) | A step that counts as staged can convert in its block (open) |
| [long-absence.md](bugs/budget/long-absence.md) | A validator that was away for over 32 blocks replayed them over its budget |
| [long-lived-ids-slow-every-later-block.md](bugs/budget/long-lived-ids-slow-every-later-block.md) | Long-lived ids slowed every later block (K135) |
| [lost-staging.md](bugs/budget/lost-staging.md) | A validator that lacks staged work passes the budget (open; a restart no longer loses it) |
| [lying-leader.md](bugs/budget/lying-leader.md) | A lying leader forced overruns in its turns (open in part) |
| [many-return.md](bugs/budget/many-return.md) | Validators exceed the budget while hundreds of others reconnect |
| [merge-under-a-low-ceiling.md](bugs/budget/merge-under-a-low-ceiling.md) | Under a low ceiling, the merge of a new index was not staged |
| [needless-wait-for-staging.md](bugs/budget/needless-wait-for-staging.md) | A returning validator waited for staging in a block that it could have swept |
| [new-holds-starve-the-sweep.md](bugs/budget/new-holds-starve-the-sweep.md) | New holds keep a migration with a low ceiling from ending |
| [newcomer-in-a-migration.md](bugs/budget/newcomer-in-a-migration.md) | A slow newcomer waits for staging before it has a seat |
| [own-commit-spoils-staging.md](bugs/budget/own-commit-spoils-staging.md) | A node's own commit can cost it all that it has staged |
| [pace-under-churn.md](bugs/budget/pace-under-churn.md) | Constant restarts slow the sweep and payments more than they should |
| [payday-backlog.md](bugs/budget/payday-backlog.md) | A backlog never drains beside a slow validator (open) |
| [replay-after-sample.md](bugs/budget/replay-after-sample.md) | A returning validator passes its budget in a replayed block (open) |
| [replay-overruns-after-absence.md](bugs/budget/replay-overruns-after-absence.md) | Full blocks had too little margin on any machine (fixed for fast ones) |
| [retry-behind-jobs.md](bugs/budget/retry-behind-jobs.md) | After a repair, large accounts kept a fold from being staged |
| [seeds-of-the-new-pace.md](bugs/budget/seeds-of-the-new-pace.md) | What new seeds found in the new pace |
| [short-pause-in-fold.md](bugs/budget/short-pause-in-fold.md) | A short pause in a migration made later blocks overrun |
| [short-replay-is-never-skipped.md](bugs/budget/short-replay-is-never-skipped.md) | With short blocks, a restored validator can miss its deadline |
| [slow-replay.md](bugs/budget/slow-replay.md) | A slow validator passes its budget in full blocks that it missed |
| [slower-validator-overruns.md](bugs/budget/slower-validator-overruns.md) | A much slower validator overruns, and refuses clients in a migration (open) |
| [step-that-cannot-be-staged.md](bugs/budget/step-that-cannot-be-staged.md) | A very expensive step that could not be staged passed the budget |
| [wrong-limiter.md](bugs/budget/wrong-limiter.md) | The status named the wrong limit on the pace, or none |

### Checks

| File | Bug |
|---|---|
| [a-scheduled-call-that-stays-due.md](bugs/checks/a-scheduled-call-that-stays-due.md) | A scheduled call that forgot its date was repeated without end |
| [any-treasury.md](bugs/checks/any-treasury.md) | Any member could own the treasury of `marrow-jobs` (K86) |
| [archive-check-misses-first-files.md](bugs/checks/archive-check-misses-first-files.md) | `archive check` passed without the oldest files |
| [build-hash-follows-cargo-config.md](bugs/checks/build-hash-follows-cargo-config.md) | `runtime build` gave another hash under a folder with a Cargo profile |
| [calibrate-assumes-its-budget.md](bugs/checks/calibrate-assumes-its-budget.md) | `calibrate` assumed a budget of two seconds |
| [chaos-misses-last-step.md](bugs/checks/chaos-misses-last-step.md) | `chaos` could miss the last step on any machine |
| [chaos-passes-missed-aim.md](bugs/checks/chaos-passes-missed-aim.md) | `chaos` passed a run whose faults missed their aim |
| [declared-refusal-lapses-upgrade.md](bugs/checks/declared-refusal-lapses-upgrade.md) | One failing call made `marrow-v4` lapse |
| [diff-passes-damaged-state.md](bugs/checks/diff-passes-damaged-state.md) | `snapshot diff` passed a folder with a damaged record |
| [digest-stores-password.md](bugs/checks/digest-stores-password.md) | A URL's password reached digests and messages |
| [erased-field-passes.md](bugs/checks/erased-field-passes.md) | An upgrade that erased a stored field, or removed a call, passed every check |
| [examples-hid-a-trap-in-the-cells.md](bugs/checks/examples-hid-a-trap-in-the-cells.md) | Examples hid a trap in the cells |
| [fixed-sum-stays-wrong.md](bugs/checks/fixed-sum-stays-wrong.md) | A mended sum was enacted and ignored |
| [fold-memory-near-its-limit.md](bugs/checks/fold-memory-near-its-limit.md) | A large account's fold took nearly all the memory that its test allows |
| [judge-passes-failed-run.md](bugs/checks/judge-passes-failed-run.md) | `load --judge` passed the record of a run that had failed |
| [judge-passes-thinned-record.md](bugs/checks/judge-passes-thinned-record.md) | `load --judge` passed a record from which lines had been removed |
| [judges-excuse-overruns.md](bugs/checks/judges-excuse-overruns.md) | `load` and `chaos` passed runs that broke the budget or shut payments out |
| [k100-correction-reads-account-whole.md](bugs/checks/k100-correction-reads-account-whole.md) | Comparing two folds held an account in memory (K100) |
| [k105-planted-mistakes-pass.md](bugs/checks/k105-planted-mistakes-pass.md) | Planted mistakes passed every check (K105, K109) |
| [k106-three-features-pass.md](bugs/checks/k106-three-features-pass.md) | A call that failed only with three features at once passed (K106) |
| [k107-member-starves-the-shadow-run.md](bugs/checks/k107-member-starves-the-shadow-run.md) | One member made the shadow run skip blocks (K107) |
| [k108-trial-of-large-accounts.md](bugs/checks/k108-trial-of-large-accounts.md) | The trial checked no invariant of a large account (K108) |
| [k110-verify-believes-one-node.md](bugs/checks/k110-verify-believes-one-node.md) | `verify` took one node's word that it was up to date (K110) |
| [k111-migrate-checks-only-money.md](bugs/checks/k111-migrate-checks-only-money.md) | `migrate` passed a conversion that changes every owner (K111) |
| [k112-return-ignores-traps.md](bugs/checks/k112-return-ignores-traps.md) | `rehearse --provisional` ignored traps during the return (K112) |
| [k113-examples-have-no-pots.md](bugs/checks/k113-examples-have-no-pots.md) | A call that takes from a pot could have no example (K113, K114) |
| [k115-next-layout-in-block-f.md](bugs/checks/k115-next-layout-in-block-f.md) | `verify` failed a chain whose next layout was uploaded in block F (K115) |
| [k116-schedule-signs-members-calls.md](bugs/checks/k116-schedule-signs-members-calls.md) | The checks failed a module that drops a schedule (K116) |
| [k157-load-and-a-modules-own-rules.md](bugs/checks/k157-load-and-a-modules-own-rules.md) | `load` failed a module's own refusals, and passed any levy (K157) |
| [k158-load-guesses.md](bugs/checks/k158-load-guesses.md) | `load` called a parked payment lost, and passed a member's early rejection (K158) |
| [k160-ten-blocks-sweep-nothing.md](bugs/checks/k160-ten-blocks-sweep-nothing.md) | Ten blocks swept nothing in a flood (K160) |
| [k162-devnet-upgrade-lapses.md](bugs/checks/k162-devnet-upgrade-lapses.md) | `devnet upgrade` succeeded, and its upgrade then lapsed on a busy machine (K162) |
| [k165-unpinned-paths.md](bugs/checks/k165-unpinned-paths.md) | The pinned chains missed most places where protocols differ (K165) |
| [k98-job-never-ends.md](bugs/checks/k98-job-never-ends.md) | Nothing checked that a long job ends (K98) |
| [k99-seen-once.md](bugs/checks/k99-seen-once.md) | Four faults of upgrades that were seen once (K99, K104, K117, K118) |
| [known35-native-stack.md](bugs/checks/known35-native-stack.md) | Nothing proved that a module's calls fit the native stack |
| [load-and-gifts.md](bugs/checks/load-and-gifts.md) | `load` took a conversion's gifts for wrong balances |
| [load-behind-misses-parked.md](bugs/checks/load-behind-misses-parked.md) | `load` fell behind a migration with many parked items, and called waiting payments lost |
| [load-blames-cancelled-roster.md](bugs/checks/load-blames-cancelled-roster.md) | `load` called an upgrade unauthorized after another change was cancelled |
| [load-blames-correction.md](bugs/checks/load-blames-correction.md) | `load` blamed the nodes for what a correction did |
| [load-blames-leading-zeros.md](bugs/checks/load-blames-leading-zeros.md) | `load` failed a right chain over the amount "007" |
| [load-blames-removed-member.md](bugs/checks/load-blames-removed-member.md) | `load` blamed the nodes when the operators removed a member |
| [load-calls-unswept-parked-lost.md](bugs/checks/load-calls-unswept-parked-lost.md) | `load` called a transaction lost that waited for an unswept, failing item |
| [load-cannot-read-original-currency.md](bugs/checks/load-cannot-read-original-currency.md) | `load` failed a sound chain if a call tried to add or issue the original currency |
| [load-excuses-loss-after-repair.md](bugs/checks/load-excuses-loss-after-repair.md) | `load` passed lost payments of any account that had ever had a parked item |
| [load-fails-after-lifted-hold.md](bugs/checks/load-fails-after-lifted-hold.md) | `load` blamed a healthy chain after a long hold was lifted |
| [load-ignores-error-text.md](bugs/checks/load-ignores-error-text.md) | `load` passed a chain that changed an error's text |
| [load-lacks-genesis-currencies.md](bugs/checks/load-lacks-genesis-currencies.md) | `load` called payments wrong if their currency came with the genesis |
| [load-mixes-migrations.md](bugs/checks/load-mixes-migrations.md) | `load` reported one migration's heights beside another's items |
| [load-passes-cut-script.md](bugs/checks/load-passes-cut-script.md) | `load` passed a script that `--duration` had cut short |
| [load-passes-dead-nodes.md](bugs/checks/load-passes-dead-nodes.md) | `load` passed though three of its four URLs were dead |
| [load-passes-on-less-than-asked.md](bugs/checks/load-passes-on-less-than-asked.md) | `load` passed runs that covered much less than was asked |
| [load-passes-skipping-node.md](bugs/checks/load-passes-skipping-node.md) | No fault: `load` was said to pass a node that skipped blocks or never caught up |
| [load-passes-unlinked-last-block.md](bugs/checks/load-passes-unlinked-last-block.md) | `load` passed a node that showed only a made-up block past the run's end |
| [merged-records-pass-stuck-node.md](bugs/checks/merged-records-pass-stuck-node.md) | `load --judge` passed two records, though one of them failed alone |
| [moved-field-lost-its-invariant.md](bugs/checks/moved-field-lost-its-invariant.md) | A moved field lost its invariant |
| [named-node-on-rival-history-passes.md](bugs/checks/named-node-on-rival-history-passes.md) | A recovery and a successor passed, though a named node was on another history |
| [rehearsal-waited-for-a-quorum.md](bugs/checks/rehearsal-waited-for-a-quorum.md) | A rehearsal on a chain's snapshot swept at a fraction of the pace |
| [rehearse-counts-non-members.md](bugs/checks/rehearse-counts-non-members.md) | `rehearse` failed a right module if an account's owner was no member |
| [rehearse-fails-after-key-rotation.md](bugs/checks/rehearse-fails-after-key-rotation.md) | `rehearse` failed after a member had rotated its key |
| [rehearse-genesis-runs-protocol-1.md](bugs/checks/rehearse-genesis-runs-protocol-1.md) | On a genesis folder, `rehearse` admitted code by the rules of protocol 1 |
| [rehearse-ignores-error-text.md](bugs/checks/rehearse-ignores-error-text.md) | `rehearse` passed a module that changes an error's text |
| [rehearse-misses-mint-after-sample.md](bugs/checks/rehearse-misses-mint-after-sample.md) | `rehearse` passed a module that it had just seen try to create money |
| [rehearse-on-archive-compares-new-with-new.md](bugs/checks/rehearse-on-archive-compares-new-with-new.md) | On a snapshot of H-1, `rehearse` took the pending module for the old code |
| [rehearse-passes-miscounting-repair.md](bugs/checks/rehearse-passes-miscounting-repair.md) | In a fold, `rehearse` failed the right repair and then passed a wrong one |
| [rehearse-passes-wrong-additions.md](bugs/checks/rehearse-passes-wrong-additions.md) | `rehearse` passed wrong data that only the new code has |
| [rehearse-recorded-empty-first-block.md](bugs/checks/rehearse-recorded-empty-first-block.md) | `rehearse --recorded` compared no call if the first block was empty |
| [rehearse-reports-false-damage.md](bugs/checks/rehearse-reports-false-damage.md) | `rehearse` reported damage on an intact small ledger |
| [rehearse-skips-held-calls.md](bugs/checks/rehearse-skips-held-calls.md) | `rehearse` compared no held call |
| [rehearse-skips-large-accounts.md](bugs/checks/rehearse-skips-large-accounts.md) | `rehearse` passed without comparing the calls on a fold's large accounts |
| [seeds-that-did-not-replay.md](bugs/checks/seeds-that-did-not-replay.md) | A seed could take one of several courses |
| [soak-ends-early.md](bugs/checks/soak-ends-early.md) | `chaos --soak` passed a migration far shorter than asked |
| [status-passes-gutted-archive.md](bugs/checks/status-passes-gutted-archive.md) | `snapshot status` passed an archive that had lost its blocks |
| [ten-thousand-seeds.md](bugs/checks/ten-thousand-seeds.md) | Eight of 10,000 new seeds fail (open) |
| [tests-miss-the-notice.md](bugs/checks/tests-miss-the-notice.md) | Tests on real nodes hung if validators took over 8 s to compile |
| [tests-that-assumed-a-fast-follower.md](bugs/checks/tests-that-assumed-a-fast-follower.md) | Two tests assumed that a follower was fast |
| [tools-memory.md](bugs/checks/tools-memory.md) | The tools' memory grows with an account, or with a run |
| [trial-skips-scheduled-calls.md](bugs/checks/trial-skips-scheduled-calls.md) | The trial repeated no scheduled call |
| [two-features-at-once-pass.md](bugs/checks/two-features-at-once-pass.md) | A changed call passed if it failed only on a record with two features |
| [unchecked-write-to-a-bucket.md](bugs/checks/unchecked-write-to-a-bucket.md) | The test of the history archive assumed that its damage had arrived (K161) |
| [verify-fails-fix-in-return.md](bugs/checks/verify-fails-fix-in-return.md) | `verify` failed a sound chain with a fix during a return |
| [verify-forgets-unfinished-correction.md](bugs/checks/verify-forgets-unfinished-correction.md) | A later migration's correction excused an unfinished one |
| [verify-never-asks-the-holder.md](bugs/checks/verify-never-asks-the-holder.md) | `verify` called blocks gone that one of many named nodes held |
| [verify-passes-on-stale-node.md](bugs/checks/verify-passes-on-stale-node.md) | `verify` passed on a node that knew that it was stale |
| [verify-shares-the-conversion.md](bugs/checks/verify-shares-the-conversion.md) | `verify` passed a wrong conversion that kept the money |
| [verify-skips-pruned-correction.md](bugs/checks/verify-skips-pruned-correction.md) | `verify` passed over a correction in pruned blocks |
| [verify-skips-records-of-new-rules.md](bugs/checks/verify-skips-records-of-new-rules.md) | `verify` compared no records for new rules |
| [verify-time-left.md](bugs/checks/verify-time-left.md) | `verify` gave a misleading time left |

### Clients

| File | Bug |
|---|---|
| [abandoned-comparison.md](bugs/clients/abandoned-comparison.md) | A restore left an abandoned branch's comparison of owners |
| [advice-for-a-future-moment.md](bugs/clients/advice-for-a-future-moment.md) | A balance for today gave advice that fits only a statement |
| [again-after-any-number.md](bugs/clients/again-after-any-number.md) | `--again-after` with a wrong number ran a call each time |
| [array-429-after-taken.md](bugs/clients/array-429-after-taken.md) | An array got 429 after its payment was taken |
| [balancers.md](bugs/clients/balancers.md) | Requests that belong together went to different nodes behind a balancer |
| [balances-file-is-world-readable.md](bugs/clients/balances-file-is-world-readable.md) | Every local user could read the file of balances |
| [balances-in-provisional-open-wrong-mirror.md](bugs/clients/balances-in-provisional-open-wrong-mirror.md) | A mirror that was opened in a provisional upgrade kept the wrong accounts |
| [balances-pass-unfinished-correction.md](bugs/clients/balances-pass-unfinished-correction.md) | `snapshot balances` passed an unfinished correction |
| [bystander-reads-references.md](bugs/clients/bystander-reads-references.md) | The owner of a fee account read other members' references |
| [campaign-calls-late-beside-a-flood.md](bugs/clients/campaign-calls-late-beside-a-flood.md) | Beside a flood, some calls took four blocks (cause not found) |
| [cancelled-upgrade-stops-every-member.md](bugs/clients/cancelled-upgrade-stops-every-member.md) | Bringing an upgrade forward stopped every member's feed |
| [catching-up-node-false-success.md](bugs/clients/catching-up-node-false-success.md) | A hold through a node that was catching up reported success and held nothing |
| [checkpoint-of-next-epoch-is-void.md](bugs/clients/checkpoint-of-next-epoch-is-void.md) | A node that had not seen a change of validators took a later checkpoint for lost |
| [closed-stderr-hides-nonce.md](bugs/clients/closed-stderr-hides-nonce.md) | With stderr closed, `tx send` sent a payment and showed no nonce |
| [dead-mirror-blocks-its-twin.md](bugs/clients/dead-mirror-blocks-its-twin.md) | A dead mirror's lock stopped the other copy |
| [excerpt-shows-other-legs.md](bugs/clients/excerpt-shows-other-legs.md) | A payee could open other banks' legs of a batch, and hide their own from them |
| [feed-cursor-names-foreign-accounts.md](bugs/clients/feed-cursor-names-foreign-accounts.md) | The feed's cursor told a member which foreign accounts paid a levy |
| [feed-omits-corrections.md](bugs/clients/feed-omits-corrections.md) | The feed passed a correction in silence, and a bare height named no chain |
| [feed-skips-after-accepted-loss.md](bugs/clients/feed-skips-after-accepted-loss.md) | After an accepted loss, the feed skipped later payments |
| [feed-skips-on-successor.md](bugs/clients/feed-skips-on-successor.md) | The feed skipped a successor chain's first blocks |
| [feed-skips-payment-by-alias.md](bugs/clients/feed-skips-payment-by-alias.md) | A filtered feed skipped a payment that named a converting account |
| [feed-two-losses.md](bugs/clients/feed-two-losses.md) | After two accepted losses, the feed named the wrong height |
| [forked-client-crosses-answers.md](bugs/clients/forked-client-crosses-answers.md) | A Python client that was used after a fork took another payment's outcome |
| [forked-client-misses-own-write.md](bugs/clients/forked-client-misses-own-write.md) | A Python client that forked processes shared did not read its own writes |
| [former-chain-answers-nobody.md](bugs/clients/former-chain-answers-nobody.md) | A chain that has been replaced gives no statements, feed or outcomes (open) |
| [gap-on-one-of-two-stalls-mirror.md](bugs/clients/gap-on-one-of-two-stalls-mirror.md) | One follower's gap stalled the mirror, and slow round trips could too (K59) |
| [governance-believes-one-node.md](bugs/clients/governance-believes-one-node.md) | Governance commands believed one node |
| [hsm-session-never-reopened.md](bugs/clients/hsm-session-never-reopened.md) | Python never signed again after the HSM dropped its session |
| [huge-hold-traps.md](bugs/clients/huge-hold-traps.md) | A hold that was too large trapped |
| [k44-one-of-two-fakes-a-success.md](bugs/clients/k44-one-of-two-fakes-a-success.md) | With two URLs and one down, the other could fake a success or a page |
| [k45-checkpoint-set-back.md](bugs/clients/k45-checkpoint-set-back.md) | One node could set a client's checkpoint back (K45) |
| [k45-limits-of-clients.md](bugs/clients/k45-limits-of-clients.md) | What clients still cannot know (K45, K47, K58) |
| [k46-old-answer-after-a-pause.md](bugs/clients/k46-old-answer-after-a-pause.md) | A node answered at its old height after a short pause (K46) |
| [k48-feed-passes-a-fold.md](bugs/clients/k48-feed-passes-a-fold.md) | Before protocol 4, the feed passed an upgrade that merges or splits holds (K48) |
| [k49-forks-share-a-slot.md](bugs/clients/k49-forks-share-a-slot.md) | Two forked Python processes could overwrite the height that one had seen |
| [k50-final-block-not-found.md](bugs/clients/k50-final-block-not-found.md) | With short blocks a node could answer 404 for a final block |
| [k51-answer-without-checkpoint.md](bugs/clients/k51-answer-without-checkpoint.md) | An answer came with no checkpoint that covered it |
| [k52-proof-age-follows-genesis.md](bugs/clients/k52-proof-age-follows-genesis.md) | The default age of a proof followed the block time of the genesis |
| [k54-damaged-table-of-index.md](bugs/clients/k54-damaged-table-of-index.md) | Damage in the index's tables was never mended, or aborted the node |
| [k55-parked-account-stops-statements.md](bugs/clients/k55-parked-account-stops-statements.md) | One parked account stopped every statement and feed (K55) |
| [k56-parked-account-has-no-statements.md](bugs/clients/k56-parked-account-has-no-statements.md) | An account that was parked when the index began never got statements |
| [k79-history-follows-the-account.md](bugs/clients/k79-history-follows-the-account.md) | An account's history went to its new owner, and the old one was not told (K79) |
| [k80-search-points-at-anothers-call.md](bugs/clients/k80-search-points-at-anothers-call.md) | A long search gave away the place of another member's call (K80) |
| [k81-refusal-shows-a-setting.md](bugs/clients/k81-refusal-shows-a-setting.md) | A refusal showed that a closed setting exists (K81) |
| [k82-own-account-by-alias.md](bugs/clients/k82-own-account-by-alias.md) | A member got 403 for its own account by its new number (K82) |
| [kept-block-called-undone.md](bugs/clients/kept-block-called-undone.md) | The manual had members pay a kept block's payments twice |
| [keys-ignore-checkpoint.md](bugs/clients/keys-ignore-checkpoint.md) | `keys list --seen` showed a revoked key |
| [keys-list-believes-one-of-two.md](bugs/clients/keys-list-believes-one-of-two.md) | `keys list` believed one of two nodes |
| [killed-balances-open-a-mirror.md](bugs/clients/killed-balances-open-a-mirror.md) | The mirror opened on the cut output of a killed `snapshot balances` |
| [known22-python-a-third-suffices.md](bugs/clients/known22-python-a-third-suffices.md) | Exactly a third of the Python client's URLs could fake an outcome |
| [known22-tx-send-believes-expired.md](bugs/clients/known22-tx-send-believes-expired.md) | `tx send` believed one node's impossible `expired` |
| [lagging-node-false-exit-3.md](bugs/clients/lagging-node-false-exit-3.md) | Uploads and corrections exited with 3 on a lagging node's word |
| [lagging-node-false-success.md](bugs/clients/lagging-node-false-success.md) | A hold through a lagging node reported success and held nothing |
| [legs-by-alias.md](bugs/clients/legs-by-alias.md) | An excerpt tells a batch's legs apart by their text |
| [life-refuses-its-repeat-options.md](bugs/clients/life-refuses-its-repeat-options.md) | `tx send --life` refused the options that it had printed |
| [mirror-hangs-on-dead-database.md](bugs/clients/mirror-hangs-on-dead-database.md) | The mirror hangs in silence when its database's host goes dark, and never fails over |
| [mirror-ignores-its-authority.md](bugs/clients/mirror-ignores-its-authority.md) | The mirror ignored `--tls-ca` unless it had a certificate |
| [mirror-misses-payments-until-correction.md](bugs/clients/mirror-misses-payments-until-correction.md) | A member's mirror lacked the payments between a wrong conversion and its correction |
| [mirror-of-another-scope.md](bugs/clients/mirror-of-another-scope.md) | A mirror kept balances that its feed did not cover |
| [mirror-opened-above-the-tip.md](bugs/clients/mirror-opened-above-the-tip.md) | A mirror that was opened above the chain's tip kept wrong books in silence |
| [mirror-opened-for-another-feed.md](bugs/clients/mirror-opened-for-another-feed.md) | A mirror was opened that could never run |
| [mirror-opened-on-a-lost-block.md](bugs/clients/mirror-opened-on-a-lost-block.md) | A mirror that was opened on a lost block tried again for ever |
| [mirror-opens-from-another-genesis.md](bugs/clients/mirror-opens-from-another-genesis.md) | The mirror takes the balances of any genesis folder for its chain's, and stays wrong in silence |
| [mirror-stops-in-published-database.md](bugs/clients/mirror-stops-in-published-database.md) | The mirror stored nothing under logical replication |
| [module-read-in-a-commit.md](bugs/clients/module-read-in-a-commit.md) | A panic in reading a module could have stopped every validator at an upgrade |
| [new-member-cannot-open-mirror.md](bugs/clients/new-member-cannot-open-mirror.md) | The mirror called the balances of a member with no account damaged |
| [no-failover-after-proxy-4xx.md](bugs/clients/no-failover-after-proxy-4xx.md) | One proxy's 404 stopped a command that named healthy nodes |
| [nul-id-stops-postgresql-loaders.md](bugs/clients/nul-id-stops-postgresql-loaders.md) | An id with U+0000 stopped other members' PostgreSQL loaders |
| [numeric-id-hides-reference.md](bugs/clients/numeric-id-hides-reference.md) | A payee lost its reference if a batch's amount equalled another party's account id |
| [offline-signers-lack-the-tag.md](bugs/clients/offline-signers-lack-the-tag.md) | After an accepted loss, what `tx sign` signed could not run |
| [old-correction-stops-mirror-after-next-layout.md](bugs/clients/old-correction-stops-mirror-after-next-layout.md) | A harmless correction stopped members' feeds after the next layout |
| [one-bad-list-ends-mirror.md](bugs/clients/one-bad-list-ends-mirror.md) | One of two followers cannot read `withdrawn.crt`, and the clients give up instead of using the other |
| [openapi-empty-objects.md](bugs/clients/openapi-empty-objects.md) | The OpenAPI document gave a query no fields |
| [other-certificate-says-expired.md](bugs/clients/other-certificate-says-expired.md) | With another member's certificate, both clients called a successful payment expired |
| [own-nonce-on-successor.md](bugs/clients/own-nonce-on-successor.md) | A repeat with the bank's own nonce paid again on a successor chain |
| [pending-on-a-node-that-never-took-it.md](bugs/clients/pending-on-a-node-that-never-took-it.md) | A node said `pending` of a call that it never took |
| [python-feed-stuck-on-a-failed-call.md](bugs/clients/python-feed-stuck-on-a-failed-call.md) | One failed call that is not JSON stopped every Python feed |
| [python-gives-up-behind-a-balancer.md](bugs/clients/python-gives-up-behind-a-balancer.md) | Behind a balancer, one node's 410 ended the mirror |
| [python-lowers-height-twice.md](bugs/clients/python-lowers-height-twice.md) | A late refusal of the feed made the Python client miss its own payment |
| [python-misses-payment-after-loss.md](bugs/clients/python-misses-payment-after-loss.md) | After an accepted loss, the Python client could miss its own payment |
| [python-never-confirms-expired.md](bugs/clients/python-never-confirms-expired.md) | Python's `settle` said `Unknown` for ever of an expired payment |
| [python-one-liar-fakes-rejected.md](bugs/clients/python-one-liar-fakes-rejected.md) | One lying URL of four made the Python client say `Rejected` |
| [python-reads-another-chain.md](bugs/clients/python-reads-another-chain.md) | The Python client used a node of another chain |
| [python-search-stuck-on-dead-url.md](bugs/clients/python-search-stuck-on-dead-url.md) | One dead URL kept the Python client from finding an old payment |
| [python-statements-ignore-min-height.md](bugs/clients/python-statements-ignore-min-height.md) | Python's statements said that a confirmed payment had not run |
| [python-stuck-after-accepted-loss.md](bugs/clients/python-stuck-after-accepted-loss.md) | After an accepted loss, the Python client read nothing |
| [python-takes-other-chains-refusal.md](bugs/clients/python-takes-other-chains-refusal.md) | The Python client took another chain's refusal |
| [refused-call-runs.md](bugs/clients/refused-call-runs.md) | An operators' call ran, and was recorded as refused |
| [refused-token-named-no-node.md](bugs/clients/refused-token-named-no-node.md) | A refused token named no node |
| [repeat-runs-twice.md](bugs/clients/repeat-runs-twice.md) | A repeated `upgrade call` ran twice |
| [repeat-with-another-key.md](bugs/clients/repeat-with-another-key.md) | A repeat of `tx send` could be signed with another key |
| [reread-in-correction-misses-payments.md](bugs/clients/reread-in-correction-misses-payments.md) | A feed that was read again during a correction lacked payments |
| [resigned-long-lived-pays-twice.md](bugs/clients/resigned-long-lived-pays-twice.md) | A long-lived payment that was signed again was paid twice |
| [restart-in-comparison-refuses-members.md](bugs/clients/restart-in-comparison-refuses-members.md) | A node that restarted in a comparison of owners refused members' earlier blocks |
| [restarted-index-lets-blocks-go.md](bugs/clients/restarted-index-lets-blocks-go.md) | An index of statements that started again let unread blocks be pruned |
| [return-leaves-mirror-without-payments.md](bugs/clients/return-leaves-mirror-without-payments.md) | After a return, a member's mirror lacked a final payment |
| [rewind-too-short-keeps-lost-payment.md](bugs/clients/rewind-too-short-keeps-lost-payment.md) | `rewind` took any height, and the mirror kept lost payments |
| [rewritten-proof-called-false.md](bugs/clients/rewritten-proof-called-false.md) | A true proof was called false once a JSON library had saved it |
| [saved-proof-lacks-handovers.md](bugs/clients/saved-proof-lacks-handovers.md) | `proof get --out` saved a proof that `proof check` called false |
| [search-believes-old-home.md](bugs/clients/search-believes-old-home.md) | The search for an expired payment could read an old home's blocks |
| [second-loss-keeps-checkpoint.md](bugs/clients/second-loss-keeps-checkpoint.md) | After a loss that undoes an earlier recovery, checkpoints wait and the mirror cannot rewind (open) |
| [shared-seen-file-goes-back.md](bugs/clients/shared-seen-file-goes-back.md) | Two commands that shared a `--seen` file set it back |
| [since-accepts-former-quorum.md](bugs/clients/since-accepts-former-quorum.md) | `proof get --since` verified a balance from validators that it knew were removed |
| [stale-blame.md](bugs/clients/stale-blame.md) | The Python client blamed a healthy node after a timeout |
| [statement-csv-runs-formula.md](bugs/clients/statement-csv-runs-formula.md) | A payer's reference became a formula in the payee's statement |
| [statement-index-counts-foreign-levies.md](bugs/clients/statement-index-counts-foreign-levies.md) | A member's statements count the foreign accounts that paid a levy |
| [status-behind-a-balancer.md](bugs/clients/status-behind-a-balancer.md) | `status` failed on a balancer's dead backend |
| [successor-outcome-says-expired.md](bugs/clients/successor-outcome-says-expired.md) | A successor chain called a successful payment expired |
| [successor-statement-invents-past.md](bugs/clients/successor-statement-invents-past.md) | A successor chain gives statements and balances for times before it existed, and they are wrong |
| [true-proof-called-false-at-handover.md](bugs/clients/true-proof-called-false-at-handover.md) | `proof check` called a true proof false after a change of validators |
| [tx-send-exits-1-after-paying.md](bugs/clients/tx-send-exits-1-after-paying.md) | `tx send` exited 1 after a payment that succeeded |
| [tx-send-repeat-exits-1.md](bugs/clients/tx-send-repeat-exits-1.md) | The documented repeat of `tx send` exited 1 for a call that succeeded |
| [unparsed-answer-names-no-chain.md](bugs/clients/unparsed-answer-names-no-chain.md) | The refusal of an unparsed request named no chain |
| [unprinted-nonce-pays-twice.md](bugs/clients/unprinted-nonce-pays-twice.md) | `tx send` sent a payment whose nonce it could not print |
| [update-takes-members-history.md](bugs/clients/update-takes-members-history.md) | Updating from 0.7.0 took members' history away |
| [what-a-member-could-learn.md](bugs/clients/what-a-member-could-learn.md) | Errors and a cursor told a member of another's business |

### Clocks

| File | Bug |
|---|---|
| [closed-period-moves-after-clock-fix.md](bugs/clocks/closed-period-moves-after-clock-fix.md) | A closed period grew after the validators' clocks were corrected |
| [follower-never-shows-clocks-notice.md](bugs/clocks/follower-never-shows-clocks-notice.md) | A follower never showed the notice `clocks` |
| [k32-quorum-boots-with-wrong-clocks.md](bugs/clocks/k32-quorum-boots-with-wrong-clocks.md) | A quorum that booted with wrong clocks set off scheduled calls (K32) |
| [new-disk-believes-a-leap.md](bugs/clocks/new-disk-believes-a-leap.md) | A validator on a new disk believed a leap of the timestamps |
| [old-block-confirms-boot-clock.md](bugs/clocks/old-block-confirms-boot-clock.md) | The last block before an outage confirmed clocks that resumed from its time |
| [one-shutdown-clock-holds-stamps-back.md](bugs/clocks/one-shutdown-clock-holds-stamps-back.md) | After an outage, one slow clock and one silent validator hold timestamps back |
| [one-slow-clock-holds-stamps-back.md](bugs/clocks/one-slow-clock-holds-stamps-back.md) | One slow clock held timestamps back while another validator was down |
| [restart-confirms-wrong-boot-clock.md](bugs/clocks/restart-confirms-wrong-boot-clock.md) | A restart confirmed a wrong clock |
| [running-validator-trusts-leap.md](bugs/clocks/running-validator-trusts-leap.md) | The one validator that had not rebooted trusted a false leap |
| [two-fast-clocks-unsettle-all.md](bugs/clocks/two-fast-clocks-unsettle-all.md) | Two fast clocks at a boot left every validator following its wall clock |
| [two-slow-clocks-turn-time-back.md](bugs/clocks/two-slow-clocks-turn-time-back.md) | Two wrong clocks of four moved timestamps by a day when a third validator restarted |
| [wrong-clocks-at-boot-charge-fees.md](bugs/clocks/wrong-clocks-at-boot-charge-fees.md) | Two clocks that were wrong at a boot moved money |
| [wrong-quorum-of-clocks.md](bugs/clocks/wrong-quorum-of-clocks.md) | Timestamps follow a quorum of wrong clocks |

### Corrections

| File | Bug |
|---|---|
| [correction-behind-a-lift.md](bugs/corrections/correction-behind-a-lift.md) | A correction was authorized just behind a lift, and overwrote a record |
| [correction-from-given-up-branch.md](bugs/corrections/correction-from-given-up-branch.md) | A correction's file from a given-up branch passed the check of the hold |
| [correction-writes-unchecked.md](bugs/corrections/correction-writes-unchecked.md) | `correction prepare` and `verify` passed a module that wrote the wrong values |
| [field-set-to-its-wrong-value.md](bugs/corrections/field-set-to-its-wrong-value.md) | A correction overwrote a field that a call had set to its wrong value |
| [first-module-unchecked.md](bugs/corrections/first-module-unchecked.md) | Nothing checked the totals of `marrow-v1` |
| [from-snapshot-drops-correction.md](bugs/corrections/from-snapshot-drops-correction.md) | A successor chain dropped an unfinished correction |
| [hold-misses-batch.md](bugs/corrections/hold-misses-batch.md) | A hold on transfers missed batches under older modules |
| [k88-return-is-not-tried.md](bugs/corrections/k88-return-is-not-tried.md) | Validators did not try a return (K88) |
| [known14-correction-twice.md](bugs/corrections/known14-correction-twice.md) | A correction could run twice |
| [known16-unchecked-module-mints.md](bugs/corrections/known16-unchecked-module-mints.md) | A module without `stepwise-buckets` created money |
| [known28-repair-waits-in-pause.md](bugs/corrections/known28-repair-waits-in-pause.md) | A repair did not reach a large parked account in a paused fold |
| [leading-zeros-run-out-of-gas.md](bugs/corrections/leading-zeros-run-out-of-gas.md) | An amount with 100,000 leading zeros was admitted, and failed with an unlisted error |
| [older-sdk-overwrites-field.md](bugs/corrections/older-sdk-overwrites-field.md) | `correction prepare` passed a module that guesses which fields calls have set |
| [released-phantom-hold.md](bugs/corrections/released-phantom-hold.md) | The example correction miscounted a hold that only the wrong fold had made |
| [repaired-call-not-woken.md](bugs/corrections/repaired-call-not-woken.md) | A call that waited for a repair could be left asleep |
| [replaced-correction.md](bugs/corrections/replaced-correction.md) | Replacing a stopped correction corrupted the records that it had reached |
| [return-changed-an-owner.md](bugs/corrections/return-changed-an-owner.md) | A wrong inverse changed an owner in a return |
| [return-garbles-new-owner.md](bugs/corrections/return-garbles-new-owner.md) | A return gave an account to a key that nobody has |
| [reused-hold-id.md](bugs/corrections/reused-hold-id.md) | A correction rewrote a new hold that had a released one's id |
| [rewritten-after-prepare.md](bugs/corrections/rewritten-after-prepare.md) | A correction overwrote a hold that was reused after `prepare` |
| [successor-takes-other-fix-with-correction.md](bugs/corrections/successor-takes-other-fix-with-correction.md) | `genesis from-snapshot --code` took a fixed module with another module's correction |

### Followers

| File | Bug |
|---|---|
| [apply-to-follower-exits-0.md](bugs/followers/apply-to-follower-exits-0.md) | A recovery applied to a follower reached no validator |
| [damaged-index-denies-payments.md](bugs/followers/damaged-index-denies-payments.md) | One flipped bit made a follower deny final payments |
| [false-handover-crashes-follower.md](bugs/followers/false-handover-crashes-follower.md) | A false handover aborted whoever checked it |
| [flipped-bit-kills-statements.md](bugs/followers/flipped-bit-kills-statements.md) | One flipped bit stopped the index of statements for good |
| [follower-ahead.md](bugs/followers/follower-ahead.md) | A recovery never began if a follower was one to three blocks ahead |
| [follower-keeps-lost-term.md](bugs/followers/follower-keeps-lost-term.md) | A node kept a term that was lost |
| [follower-pair-freezes.md](bugs/followers/follower-pair-freezes.md) | Two followers that listed each other froze |
| [follower-serves-far-behind.md](bugs/followers/follower-serves-far-behind.md) | A follower served without bound behind an upstream node that said `syncing` |
| [former-quorum-feeds-lagging-node.md](bugs/followers/former-quorum-feeds-lagging-node.md) | Removed validators could feed their own blocks to a node that knew of their removal |
| [former-quorum-halts-follower.md](bugs/followers/former-quorum-halts-follower.md) | Removed validators halted a follower that had seen their removal |
| [half-made-index-never-opens.md](bugs/followers/half-made-index-never-opens.md) | A power cut at the first start left a follower without statements |
| [indexing-follower-claims-a-gap.md](bugs/followers/indexing-follower-claims-a-gap.md) | A follower that was still indexing answered 410 |
| [old-archive-file-stops-statements.md](bugs/followers/old-archive-file-stops-statements.md) | One damaged old file of the archive stopped all statements |
| [one-upstream-erases-follower.md](bugs/followers/one-upstream-erases-follower.md) | One upstream's word made a follower erase its state and history |
| [power-cut-gaps-statements.md](bugs/followers/power-cut-gaps-statements.md) | A power cut took away statements that had been given (also K53) |
| [slow-disk-serves-far-behind.md](bugs/followers/slow-disk-serves-far-behind.md) | A validator on a slow disk served ever older answers |
| [statement-denies-new-account.md](bugs/followers/statement-denies-new-account.md) | A lagging follower said that a new account does not exist |

### Governance

| File | Bug |
|---|---|
| [abandoned-motion-revives-ceiling.md](bugs/governance/abandoned-motion-revives-ceiling.md) | An abandoned motion brought a lifted ceiling back |
| [approvals-count-after-loss.md](bugs/governance/approvals-count-after-loss.md) | After an accepted loss, approvals from the lost blocks counted again |
| [block-weight-again-does-nothing.md](bugs/governance/block-weight-again-does-nothing.md) | `upgrade block-weight` reported success and did nothing |
| [busy-operator-blocks-submit.md](bugs/governance/busy-operator-blocks-submit.md) | One operator's eight open motions kept a signed hold off the chain |
| [cancellation-void-when-drafted.md](bugs/governance/cancellation-void-when-drafted.md) | Under protocol 2, a cancellation could be void when it was drafted |
| [cancelled-change-reported-decided.md](bugs/governance/cancelled-change-reported-decided.md) | A cancelled change was reported as decided |
| [dashboard-deadline-timeline-counter.md](bugs/governance/dashboard-deadline-timeline-counter.md) | The dashboard misled about a deadline, a cancelled repair and a fold |
| [dead-newcomer-counts-as-ready.md](bugs/governance/dead-newcomer-counts-as-ready.md) | A newcomer that had died still counted as ready |
| [drafts-before-protocol-3.md](bugs/governance/drafts-before-protocol-3.md) | Commands drafted upgrades and corrections under protocols that do not guard them |
| [hold-kind-due-is-refused.md](bugs/governance/hold-kind-due-is-refused.md) | `upgrade hold --kind due` was refused |
| [k101-member-blocks-rollback.md](bugs/governance/k101-member-blocks-rollback.md) | One member could make a rollback lapse (K101) |
| [k14-roster-without-bound.md](bugs/governance/k14-roster-without-bound.md) | A roster could outgrow the store's records |
| [k89-frozen-rules.md](bugs/governance/k89-frozen-rules.md) | Faults that no release can fix (K90, K91, K95, K96, K102) |
| [k89-leader-misuses-approvals.md](bugs/governance/k89-leader-misuses-approvals.md) | Below protocol 3, a lying leader could misuse approvals (K89) |
| [k94-tip-misses-a-final-block.md](bugs/governance/k94-tip-misses-a-final-block.md) | A confirmed tip missed a block that one validator had applied (K94) |
| [known15-cancel-wrong-change.md](bugs/governance/known15-cancel-wrong-change.md) | A cancellation withdrew the wrong change |
| [known15-old-removal.md](bugs/governance/known15-old-removal.md) | An old removal undid a newer addition |
| [known34-identity-of-zeros.md](bugs/governance/known34-identity-of-zeros.md) | The wide signature library takes (0, 0, 0) for the identity |
| [late-relative-height-revives.md](bugs/governance/late-relative-height-revives.md) | A late repeat of `--height +N` signed a second motion, which revived a cancelled upgrade |
| [light-blocks-stall-next-migration.md](bugs/governance/light-blocks-stall-next-migration.md) | An accepted block weight left no room for a step (K97) |
| [locked-change-blocks-cancel.md](bugs/governance/locked-change-blocks-cancel.md) | A locked-in change kept an older upgrade from being cancelled |
| [lying-leader-stops-old-release.md](bugs/governance/lying-leader-stops-old-release.md) | A lying leader can stop validators on 0.4.0 |
| [member-keys-repeat-revives-revoked-key.md](bugs/governance/member-keys-repeat-revives-revoked-key.md) | A repeated `upgrade member-keys` revived a revoked key |
| [mixed-cancel-never-adds-up.md](bugs/governance/mixed-cancel-never-adds-up.md) | Cancellations by two releases did not add up |
| [new-rules-ignore-signed-ceiling.md](bugs/governance/new-rules-ignore-signed-ceiling.md) | New rules ignored their signed ceiling (K92) |
| [nodes-count-twin-draft.md](bugs/governance/nodes-count-twin-draft.md) | Nodes counted a second draft of an operators' call |
| [open-motions-halt.md](bugs/governance/open-motions-halt.md) | Open motions outgrew the system record |
| [pace-says-done-and-pending-upgrade-lifts-it.md](bugs/governance/pace-says-done-and-pending-upgrade-lifts-it.md) | A repeated `upgrade pace` signed nothing, and a pending upgrade lifted the ceiling |
| [protocol-approval-after-rollback.md](bugs/governance/protocol-approval-after-rollback.md) | One approval stopped a validator that had just gone back to 0.4.0 |
| [provisional-pot.md](bugs/governance/provisional-pot.md) | A provisional upgrade with a new pot passed its motion and could not be uploaded |
| [relative-height-never-joins.md](bugs/governance/relative-height-never-joins.md) | Operators who each gave `--height +N` never joined one motion |
| [remove-members-typo.md](bugs/governance/remove-members-typo.md) | Removing a key that was no member exited with 0 |
| [repair-lifts-newer-ceiling.md](bugs/governance/repair-lifts-newer-ceiling.md) | A repair's older ceiling replaced a newer one (K93) |
| [respaced-call-runs-twice.md](bugs/governance/respaced-call-runs-twice.md) | A repeated operators' call ran again (K87) |
| [rollback-from-protocol-4-lapses.md](bugs/governance/rollback-from-protocol-4-lapses.md) | A member could block the rollback to a module that protocol 4 replaced |
| [roster-needed-miscounts.md](bugs/governance/roster-needed-miscounts.md) | A change of roster showed the wrong number of validators as needed |
| [same-propose-splits-on-ceiling.md](bugs/governance/same-propose-splits-on-ceiling.md) | The same `upgrade propose` by every operator approved two motions |
| [short-notice-in-migration.md](bugs/governance/short-notice-in-migration.md) | Changes of roster and protocol got a repair's short notice |
| [slow-clock-believes-lagging-node.md](bugs/governance/slow-clock-believes-lagging-node.md) | A governance command believed a lagging node, and a liar could lower `+N` |
| [stale-cancel.md](bugs/governance/stale-cancel.md) | A late operator's cancellation spoiled the next one |
| [stale-removal-blocks-removal.md](bugs/governance/stale-removal-blocks-removal.md) | An outdated removal kept a member from being removed |
| [the-way-back-closed-without-a-word.md](bugs/governance/the-way-back-closed-without-a-word.md) | Three wrong answers around the way back |
| [void-motion-says-try-again.md](bugs/governance/void-motion-says-try-again.md) | A motion that was void for good got "try again" |

### Import

| File | Bug |
|---|---|
| [genesis-drops-decisions.md](bugs/import/genesis-drops-decisions.md) | Genesis folders dropped operators' decisions in silence |
| [import-guesses-amounts.md](bugs/import/import-guesses-amounts.md) | `genesis import` read `1,000` as 1, and two stray quotes swallowed rows |
| [import-keeps-escapes-and-guards.md](bugs/import/import-keeps-escapes-and-guards.md) | `genesis import` stored other programs' escapes and guards as data |
| [import-padded-split-number.md](bugs/import/import-padded-split-number.md) | `genesis import` still read `1,000` as 1 after a space |
| [import-revives-revoked-key.md](bugs/import/import-revives-revoked-key.md) | Export and import revived a revoked key |
| [import-split-hold-id-and-whole-quotes.md](bugs/import/import-split-hold-id-and-whole-quotes.md) | `genesis import` took a split hold id, and dropped a memo's own quotes |
| [import-split-number-in-a-short-row.md](bugs/import/import-split-number-in-a-short-row.md) | `genesis import` read `1,000` as 1 in a row without a memo |
| [known23-killed-export-imports.md](bugs/import/known23-killed-export-imports.md) | An interrupted `export` imported as a smaller ledger |
| [tools-choose-state.md](bugs/import/tools-choose-state.md) | Tools chose which state to notice |

### Membership

| File | Bug |
|---|---|
| [handover-without-block-stops.md](bugs/membership/handover-without-block-stops.md) | A handover without its block stopped the chain |
| [known37-honest-peer-ignored.md](bugs/membership/known37-honest-peer-ignored.md) | An honest validator was ignored for forwarding 65 invalid calls |
| [last-block-without-seal.md](bugs/membership/last-block-without-seal.md) | A crash of all at an epoch's last block left the chain stopped |
| [leavers-hold-last-block.md](bugs/membership/leavers-hold-last-block.md) | The next roster hung up on the only holders of an epoch's last blocks |
| [may-stop-ignores-witness.md](bugs/membership/may-stop-ignores-witness.md) | `may-stop` allowed the stop of a witness that the chain needed |
| [move-with-slow-clock.md](bugs/membership/move-with-slow-clock.md) | A second move, to a machine whose clock was behind, was ignored |
| [moved-at-handover.md](bugs/membership/moved-at-handover.md) | A moved home never signed if the chain stopped on an epoch's last block |
| [moved-newcomer-unknown-to-latecomer.md](bugs/membership/moved-newcomer-unknown-to-latecomer.md) | A move was dropped by a validator that did not know the mover yet |
| [moved-validators-cannot-meet.md](bugs/membership/moved-validators-cannot-meet.md) | Validators that had moved could not meet after a restart |
| [new-home-shut-out.md](bugs/membership/new-home-shut-out.md) | A machine's memory of a given-up term kept its new home from voting |
| [newcomer-stands-by.md](bugs/membership/newcomer-stands-by.md) | A remade newcomer took old blocks for new ones, and became an original |
| [old-newcomers.md](bugs/membership/old-newcomers.md) | A change of protocol ignored the newcomers of a change of roster, and the chain stopped |
| [removed-founders-block-sync.md](bugs/membership/removed-founders-block-sync.md) | Removed founders under `[peers]` kept a validator from fetching the state |
| [smaller-roster-strands-validator.md](bugs/membership/smaller-roster-strands-validator.md) | A validator that missed a removal waited for a quorum of the old roster |
| [stored-moves-override-peers.md](bugs/membership/stored-moves-override-peers.md) | A stored announcement overrode a corrected `[peers]` for ever |
| [validator-that-cannot-vote-counts-as-ready.md](bugs/membership/validator-that-cannot-vote-counts-as-ready.md) | A validator that could not vote reported ready for a roster |

### Modules

| File | Bug |
|---|---|
| [euro-calls-fail-beside-kuna.md](bugs/modules/euro-calls-fail-beside-kuna.md) | Calls in euros failed beside kuna |
| [merge-hides-holds.md](bugs/modules/merge-hides-holds.md) | After a merge, `holds` omitted holds |
| [merged-payee-cannot-exchange.md](bugs/modules/merged-payee-cannot-exchange.md) | A merged account could not accept an offer |
| [number-pays-another-member.md](bugs/modules/number-pays-another-member.md) | A payment to an account's number went to another member |

### Operations

| File | Bug |
|---|---|
| [bad-withdrawn-list-stops-validators.md](bugs/operations/bad-withdrawn-list-stops-validators.md) | A flawed list of withdrawn certificates kept validators from starting |
| [busy-peer-denies-its-blocks.md](bugs/operations/busy-peer-denies-its-blocks.md) | A busy peer's refusal counted as its word that it had run no later block |
| [damaged-home-stops-deploy.md](bugs/operations/damaged-home-stops-deploy.md) | One damaged home stopped `deploy up --genesis` for its whole machine |
| [dashboard-misleads.md](bugs/operations/dashboard-misleads.md) | The dashboard and `upgrade ready` gave false times and wrong advice |
| [dashboard-wrong-answers.md](bugs/operations/dashboard-wrong-answers.md) | Seven wrong answers of the dashboard |
| [deploy-starts-backups.md](bugs/operations/deploy-starts-backups.md) | `deploy up` started backups in place of their homes |
| [devnet-recover-accepts-loss.md](bugs/operations/devnet-recover-accepts-loss.md) | `devnet recover` signed away a final payment unasked |
| [devnet-recover-races.md](bugs/operations/devnet-recover-races.md) | `devnet recover` gave up while one node was a block behind |
| [devnet-recover-waits-with-no-home.md](bugs/operations/devnet-recover-waits-with-no-home.md) | `devnet recover` waited three minutes when every home was lost |
| [down-signals-other-namespace.md](bugs/operations/down-signals-other-namespace.md) | `deploy down` signalled an unrelated process |
| [error-texts-outgrow-memory.md](bugs/operations/error-texts-outgrow-memory.md) | One member took a validator past its 3 GiB (K5, K6) |
| [false-not-ready.md](bugs/operations/false-not-ready.md) | Under protocol 2 a healthy change of roster showed as failing |
| [feed-halts-on-failed-operators-call.md](bugs/operations/feed-halts-on-failed-operators-call.md) | Reading a failed operators' call halted every node |
| [halt-quotes-a-fork.md](bugs/operations/halt-quotes-a-fork.md) | A halt that quoted certain words counted as a fork |
| [halts-told-by-their-words.md](bugs/operations/halts-told-by-their-words.md) | Halts were told apart by their words |
| [interrupted-at-once.md](bugs/operations/interrupted-at-once.md) | A command that was interrupted at once left its output folder |
| [ipv6-name-never-connects.md](bugs/operations/ipv6-name-never-connects.md) | A validator whose name has only an IPv6 address could not be dialled |
| [k01-replayed-greeting.md](bugs/operations/k01-replayed-greeting.md) | A replayed greeting kept validators from connecting |
| [k10-a-call-halts-every-leader.md](bugs/operations/k10-a-call-halts-every-leader.md) | A call that met a bug halted every leader |
| [k15-modules-are-never-freed.md](bugs/operations/k15-modules-are-never-freed.md) | Compiled modules were never freed |
| [k159-spare-ignores-pending-roster.md](bugs/operations/k159-spare-ignores-pending-roster.md) | A node counted on validators that were about to leave (K159) |
| [k4-panic-in-a-request.md](bugs/operations/k4-panic-in-a-request.md) | A panic in any request's handler aborted the node |
| [k75-open-by-default.md](bugs/operations/k75-open-by-default.md) | A home without `api_open` served the ledger to anybody (K75) |
| [k78-help-shows-token.md](bugs/operations/k78-help-shows-token.md) | `node --help` printed the token in `STEPWISE_UPSTREAM` |
| [k83-headers-past-the-limit.md](bugs/operations/k83-headers-past-the-limit.md) | Long headers passed, or got no problem document |
| [k84-rebuilt-home-strands-followers.md](bugs/operations/k84-rebuilt-home-strands-followers.md) | A rebuilt home's new token stranded its followers |
| [k85-follower-keeps-old-certificate.md](bugs/operations/k85-follower-keeps-old-certificate.md) | A follower took up a renewed certificate only at a restart |
| [known33-handshakes-from-many-addresses.md](bugs/operations/known33-handshakes-from-many-addresses.md) | Several addresses could take every place for handshakes |
| [lacks-protocol-aborts-in-migration.md](bugs/operations/lacks-protocol-aborts-in-migration.md) | In a migration, a node that lacked the next protocol aborted |
| [lacks-protocol-says-catching-up.md](bugs/operations/lacks-protocol-says-catching-up.md) | A node that lacked the next protocol said that it was catching up |
| [lagging-validator-runs-out-of-files.md](bugs/operations/lagging-validator-runs-out-of-files.md) | A validator that lagged kept every block of the lag in consensus's storage |
| [late-view-lowers-height-run.md](bugs/operations/late-view-lowers-height-run.md) | A late verdict made a validator understate the blocks that it had run |
| [leads-on-nodes.md](bugs/operations/leads-on-nodes.md) | Leads on nodes that led to no change |
| [leave-and-leave-behind.md](bugs/operations/leave-and-leave-behind.md) | One leave to stop, a change of roster and `--leave-behind` together stopped the chain |
| [leave-lapses-while-asked-for.md](bugs/operations/leave-lapses-while-asked-for.md) | A validator stopped counting as leaving while it still asked for leave |
| [ledger-is-world-readable.md](bugs/operations/ledger-is-world-readable.md) | Every local user could read the ledger's files |
| [long-polls-take-every-connection.md](bugs/operations/long-polls-take-every-connection.md) | Waiting for outcomes shut out every other request |
| [may-stop-counts-stuck-validator.md](bugs/operations/may-stop-counts-stuck-validator.md) | `node may-stop` counted a validator that a change of protocol had left behind |
| [may-stop-counts-syncing-validator.md](bugs/operations/may-stop-counts-syncing-validator.md) | `node may-stop` counted a validator that was far behind |
| [may-stop-forgets-wards.md](bugs/operations/may-stop-forgets-wards.md) | The ward of a stopped witness still counted |
| [may-stop-halted-reserves-nothing.md](bugs/operations/may-stop-halted-reserves-nothing.md) | A halted validator's yes from `node may-stop` reserved nothing |
| [may-stop-ignores-roster-change.md](bugs/operations/may-stop-ignores-roster-change.md) | `node may-stop` said yes across a change of roster, and the chain stopped |
| [may-stop-in-roll-trusts-0.5.md](bugs/operations/may-stop-in-roll-trusts-0.5.md) | `node may-stop` counted a validator that had stopped applying blocks, and passed on an old node's yes |
| [may-stop-misses-broken-link.md](bugs/operations/may-stop-misses-broken-link.md) | `node may-stop` said yes while two other validators could not reach each other |
| [may-stop-never-after-removal.md](bugs/operations/may-stop-never-after-removal.md) | A removed validator never got a yes from `node may-stop` |
| [may-stop-never-on-0.4.md](bugs/operations/may-stop-never-on-0.4.md) | The documented roll from 0.4.0 never got its permission to stop |
| [may-stop-reserves-nothing.md](bugs/operations/may-stop-reserves-nothing.md) | Two operators could both get a yes from `node may-stop` |
| [member-locks-out-operator.md](bugs/operations/member-locks-out-operator.md) | One member's junk kept an operator from its own node |
| [member-stops-chain-through-witness.md](bugs/operations/member-stops-chain-through-witness.md) | One member's junk kept validators from their witnesses |
| [members-fill-a-lane.md](bugs/operations/members-fill-a-lane.md) | Many members together could fill a lane (also K103) |
| [memory-creeps.md](bugs/operations/memory-creeps.md) | Memory grows by about 1 KiB a block |
| [old-checkpoint-freezes-follower.md](bugs/operations/old-checkpoint-freezes-follower.md) | One query froze a follower's whole API while its bucket was silent |
| [program-needs-the-builders-processor.md](bugs/operations/program-needs-the-builders-processor.md) | The program needed its builder's processor |
| [proposal-halts-voters.md](bugs/operations/proposal-halts-voters.md) | A proposal that met a bug halted every voter |
| [proxy-refuses-recovery.md](bugs/operations/proxy-refuses-recovery.md) | The shipped proxy refused a recovery that kept over 4 MiB of blocks |
| [proxy-spools-bodies.md](bugs/operations/proxy-spools-bodies.md) | The shipped proxy let one client spool 32 GiB |
| [readmitting-last-certificate-bars-all.md](bugs/operations/readmitting-last-certificate-bars-all.md) | Readmitting the last certificate barred everybody |
| [ready-answers-for-another-follower.md](bugs/operations/ready-answers-for-another-follower.md) | `node ready` passed a follower's home that had never run |
| [ready-ignores-memory-limit.md](bugs/operations/ready-ignores-memory-limit.md) | `node ready` did not see a container's memory limit |
| [ready-overstates-memory.md](bugs/operations/ready-overstates-memory.md) | `node ready` overstated memory under a shared or soft limit |
| [ready-strict-after-restart.md](bugs/operations/ready-strict-after-restart.md) | `node ready` failed a node for one late block after a restart |
| [ready-without-a-record.md](bugs/operations/ready-without-a-record.md) | A newcomer was ready with a record that it had not earned, or with none |
| [replace-interrupted-orphans-node.md](bugs/operations/replace-interrupted-orphans-node.md) | Ctrl-C in `devnet replace` orphaned a node |
| [restore-as-root-bricks-service.md](bugs/operations/restore-as-root-bricks-service.md) | A restore as root left a node that could not start |
| [shorter-blocks-leave-nodes-syncing.md](bugs/operations/shorter-blocks-leave-nodes-syncing.md) | After blocks got shorter, nodes refused clients until they restarted |
| [silent-bucket-stops-feed.md](bugs/operations/silent-bucket-stops-feed.md) | Two unanswered requests to the bucket stopped the live feed |
| [slow-start-is-killed.md](bugs/operations/slow-start-is-killed.md) | systemd could kill a node that started slowly |
| [start-flushes-whole-filesystem.md](bugs/operations/start-flushes-whole-filesystem.md) | A starting node flushes its whole filesystem |
| [stranger-takes-every-tls-connection.md](bugs/operations/stranger-takes-every-tls-connection.md) | One address with no valid certificate shut every member out |
| [three-members-fill-a-lane.md](bugs/operations/three-members-fill-a-lane.md) | Three members could take all of a lane |
| [time-left-misleads.md](bugs/operations/time-left-misleads.md) | The time left in a fold was over 100 times too long, and then far too short |
| [trial-panics-on-unknown-protocol.md](bugs/operations/trial-panics-on-unknown-protocol.md) | A module and an unknown protocol at one height crashed every validator |
| [uncounted-remote-witness.md](bugs/operations/uncounted-remote-witness.md) | A restarted validator counted too few remote witnesses (K43) |
| [url-taken-for-a-path.md](bugs/operations/url-taken-for-a-path.md) | `snapshot save --out s3://bucket/x` wrote a local folder |
| [vanished-withdrawn-list.md](bugs/operations/vanished-withdrawn-list.md) | A vanished list readmitted every certificate at the next start |
| [withdrawn-certificate-still-pays.md](bugs/operations/withdrawn-certificate-still-pays.md) | A withdrawn certificate kept its open requests and the witness |
| [witness-forgets-its-wards.md](bugs/operations/witness-forgets-its-wards.md) | A witness forgot its wards in a stall |
| [word-for-a-node-of-0.7.0.md](bugs/operations/word-for-a-node-of-0.7.0.md) | A word for a running node of 0.7.0 failed with an obscure error |
| [devnet-up-opens-closed-node.md](bugs/operations/devnet-up-opens-closed-node.md) | `devnet up` opened a node that its operator had closed |

### Pool

| File | Bug |
|---|---|
| [accepted-expire-in-short-blocks.md](bugs/pool/accepted-expire-in-short-blocks.md) | Accepted payments expired in 250 ms blocks |
| [accepted-wait-half-their-life.md](bugs/pool/accepted-wait-half-their-life.md) | In an overload, an accepted payment waited for half of its life |
| [batch-loads-before-weighing.md](bugs/pool/batch-loads-before-weighing.md) | A leader loaded all that its candidates name before it weighed any |
| [batch-on-large-accounts-expires.md](bugs/pool/batch-on-large-accounts-expires.md) | A call demanded its large accounts one at a time |
| [burst-on-parked-item-shuts-out-others.md](bugs/pool/burst-on-parked-item-shuts-out-others.md) | A burst of calls on a parked account made a node refuse everybody |
| [calls-on-failing-item-shut-out-others.md](bugs/pool/calls-on-failing-item-shut-out-others.md) | Calls on an item that fails to convert made a node refuse everybody |
| [early-resend-expires-others.md](bugs/pool/early-resend-expires-others.md) | A resend that ran early made other accepted payments expire |
| [first-traffic-is-queued.md](bugs/pool/first-traffic-is-queued.md) | The first leader under new traffic queued payments |
| [fold-runs-waiting-calls-out-of-order.md](bugs/pool/fold-runs-waiting-calls-out-of-order.md) | With over 64 large accounts awaited, calls ran out of order |
| [follower-array-out-of-order.md](bugs/pool/follower-array-out-of-order.md) | A follower ran a large array out of order |
| [k05-pool-of-large-calls.md](bugs/pool/k05-pool-of-large-calls.md) | A pool full of large calls took a validator past 3 GiB |
| [k119-expiries-on-60-validators.md](bugs/pool/k119-expiries-on-60-validators.md) | 340 accepted payments expired on 60 validators |
| [k121-accepted-sleepers.md](bugs/pool/k121-accepted-sleepers.md) | An accepted call expires while it sleeps (fixed in part) |
| [k124-accepted-near-expiry.md](bugs/pool/k124-accepted-near-expiry.md) | A payment that was accepted with one or two blocks left expired |
| [k126-shares-after-a-restart.md](bugs/pool/k126-shares-after-a-restart.md) | A node that restarted in a flood took it for the usual volume (fixed in part) |
| [k139-shares-by-size.md](bugs/pool/k139-shares-by-size.md) | A flood of heavy calls delays other members |
| [k140-uneven-waits.md](bugs/pool/k140-uneven-waits.md) | In a backlog some payments wait far longer than others |
| [known27-demands-delay-payment.md](bugs/pool/known27-demands-delay-payment.md) | Unsigned demands made a payment wait |
| [known37-relay-starts-over.md](bugs/pool/known37-relay-starts-over.md) | A follower's relay started over at any 429 |
| [large-calls-delay-other-members.md](bugs/pool/large-calls-delay-other-members.md) | One member's flood delayed the others |
| [lasting-overload-expires-accepted.md](bugs/pool/lasting-overload-expires-accepted.md) | In a lasting overload, accepted payments expired |
| [late-waking.md](bugs/pool/late-waking.md) | A call that waited for a repair expired just after it |
| [near-expiry-flood-keeps-others-out.md](bugs/pool/near-expiry-flood-keeps-others-out.md) | After an outage, one member's flood kept a few other members out |
| [new-key-copy-dropped.md](bugs/pool/new-key-copy-dropped.md) | A payment that was signed again got 202, and was dropped |
| [one-member-flood.md](bugs/pool/one-member-flood.md) | One member's flood shut out the other busy members |
| [outage-in-fold.md](bugs/pool/outage-in-fold.md) | After an outage, a quarter of the payments never got in |
| [outage-line.md](bugs/pool/outage-line.md) | After an outage, a node could not see what it kept out |
| [queued-counted-as-accepted.md](bugs/pool/queued-counted-as-accepted.md) | The pool's totals counted some queued calls as accepted |
| [several-flooders.md](bugs/pool/several-flooders.md) | Several floods kept the other members' payments out |
| [sleepers-overbook.md](bugs/pool/sleepers-overbook.md) | Calls on a converting account were accepted without a bound |
| [sudden-overload-expires-accepted.md](bugs/pool/sudden-overload-expires-accepted.md) | A sudden overload was accepted, and expired |
| [transfer-between-large-accounts-is-overtaken.md](bugs/pool/transfer-between-large-accounts-is-overtaken.md) | A transfer between two large accounts was overtaken |

### Recovery

| File | Bug |
|---|---|
| [accept-loss-cannot-pass-lost-blocks.md](bugs/recovery/accept-loss-cannot-pass-lost-blocks.md) | Accepting a loss did not get past blocks that were gone |
| [apply-of-old-recovery-exits-0.md](bugs/recovery/apply-of-old-recovery-exits-0.md) | `recover apply` with an earlier recovery's file exited with 0 |
| [apply-without-a-quorum.md](bugs/recovery/apply-without-a-quorum.md) | `recover apply` succeeded though only two of four could take the recovery |
| [damaged-handovers-look-like-a-loss.md](bugs/recovery/damaged-handovers-look-like-a-loss.md) | Damaged handovers made a past recovery look like a loss |
| [draft-ignores-certificate.md](bugs/recovery/draft-ignores-certificate.md) | A draft ignored the certificate of a later block |
| [draft-offers-needless-loss.md](bugs/recovery/draft-offers-needless-loss.md) | `recover draft` offered a loss that waiting would have avoided |
| [expired-runs-after-accepted-loss.md](bugs/recovery/expired-runs-after-accepted-loss.md) | After an accepted loss, a payment that had expired ran by itself |
| [fetched-block-time-stops-the-chain.md](bugs/recovery/fetched-block-time-stops-the-chain.md) | A stopped chain never resumed after validators fetched a state with another block time |
| [from-snapshot-drops-voted-block.md](bugs/recovery/from-snapshot-drops-voted-block.md) | A successor chain dropped a block that a named node held |
| [from-snapshot-ignores-fixed-module.md](bugs/recovery/from-snapshot-ignores-fixed-module.md) | `genesis from-snapshot --code` took a fixed module, and converted with the wrong one |
| [given-up-epoch.md](bugs/recovery/given-up-epoch.md) | An epoch that a recovery gave up replaced the chain |
| [guide-restore-gaps-every-feed.md](bugs/recovery/guide-restore-gaps-every-feed.md) | A restore by the recovery guide took the last payments out of other nodes' feeds |
| [half-led-home-never-halts.md](bugs/recovery/half-led-home-never-halts.md) | A new home that heard an old one first neither halted nor joined |
| [halted-old-home-locks-out-its-successor.md](bugs/recovery/halted-old-home-locks-out-its-successor.md) | A halted old home locked out the validator that replaced it |
| [invalid-kept-block.md](bugs/recovery/invalid-kept-block.md) | A recovery that kept an invalid block stopped the chain for good |
| [k147-given-up-block-in-consensus-storage.md](bugs/recovery/k147-given-up-block-in-consensus-storage.md) | A returning validator applied a given-up block from its consensus storage (K147) |
| [k23-unproven-needs-no-word.md](bugs/recovery/k23-unproven-needs-no-word.md) | Operators could sign a recovery that was not proven safe without saying so (K23) |
| [k24-join-replaces-live-mark.md](bugs/recovery/k24-join-replaces-live-mark.md) | An old home that joined an abandoned quorum replaced the live mark (K24) |
| [k30-loss-of-an-early-release.md](bugs/recovery/k30-loss-of-an-early-release.md) | Lost payments ran again after a loss that 0.5.0 or 0.6.0 signed (K30) |
| [k38-waits-for-a-lost-height.md](bugs/recovery/k38-waits-for-a-lost-height.md) | A node that learnt of a loss and a later term at once waited for a lost height (K38) |
| [k73-damaged-handovers-raise-no-doubt.md](bugs/recovery/k73-damaged-handovers-raise-no-doubt.md) | A home with damaged handovers was not compared with a successor's snapshot (K73) |
| [kept-block-not-spread.md](bugs/recovery/kept-block-not-spread.md) | A recovery spread without its kept block |
| [kept-block-runs-expired-payment.md](bugs/recovery/kept-block-runs-expired-payment.md) | A kept block ran a payment that had expired (K29) |
| [kept-last-block-of-epoch-called-left-out.md](bugs/recovery/kept-last-block-of-epoch-called-left-out.md) | A node halted over an epoch's last block, although a loss had kept it |
| [kept-rival.md](bugs/recovery/kept-rival.md) | A loss named too few heights when it kept a block that never became final |
| [known25-protocol-3-unpinned.md](bugs/recovery/known25-protocol-3-unpinned.md) | Little held protocol 3 to its behaviour |
| [known26-testimony-memory.md](bugs/recovery/known26-testimony-memory.md) | A testimony took many times its blocks in memory |
| [loss-across-a-term.md](bugs/recovery/loss-across-a-term.md) | A loss could not be accepted if the lost blocks held a change of roster |
| [misled-follower.md](bugs/recovery/misled-follower.md) | A follower that learnt an abandoned epoch waited for ever (K35) |
| [newcomer-follows-first-answer.md](bugs/recovery/newcomer-follows-first-answer.md) | A new node or a snapshot followed whichever history answered first |
| [newcomer-keeps-a-replaced-loss.md](bugs/recovery/newcomer-keeps-a-replaced-loss.md) | A newcomer that knows a replaced loss neither keeps up nor halts |
| [newcomer-names-the-wrong-obstacle.md](bugs/recovery/newcomer-names-the-wrong-obstacle.md) | A newcomer with a mark of another branch named the wrong obstacle |
| [old-home-keeps-halting-its-successor.md](bugs/recovery/old-home-keeps-halting-its-successor.md) | An old home kept halting the validator that replaced it |
| [one-stale-upstream-halts-empty-follower.md](bugs/recovery/one-stale-upstream-halts-empty-follower.md) | One upstream node that missed a loss halts an empty follower |
| [passing-errors-taken-for-answers.md](bugs/recovery/passing-errors-taken-for-answers.md) | Two passing errors were said to be taken for answers (no fault) |
| [recovery-from-backup-before-move-forks.md](bugs/recovery/recovery-from-backup-before-move-forks.md) | A recovery gave a second mark to a backup from before a move (K16) |
| [recovery-on-identical-machine-forks.md](bugs/recovery/recovery-on-identical-machine-forks.md) | A recovery gave a second mark to a cloned machine (K16) |
| [recovery-past-roster-change.md](bugs/recovery/recovery-past-roster-change.md) | A recovery dropped the next roster's blocks, and said that nothing was lost |
| [redraft-calls-unproven-end-safe.md](bugs/recovery/redraft-calls-unproven-end-safe.md) | A second draft called an end safe that the first could not prove |
| [refused-recovery-halts-all.md](bugs/recovery/refused-recovery-halts-all.md) | A refused recovery halted every validator |
| [relay-after-accepted-loss.md](bugs/recovery/relay-after-accepted-loss.md) | A follower relayed an expired payment after an accepted loss |
| [remade-never-level.md](bugs/recovery/remade-never-level.md) | Homes at different blocks before a lost change of roster never got level |
| [restore-wipes-rival-history.md](bugs/recovery/restore-wipes-rival-history.md) | A restore destroyed the only copy of final blocks |
| [restore-without-state-forgets-height.md](bugs/recovery/restore-without-state-forgets-height.md) | A home without its state forgot how far it had come |
| [restored-last-block-never-resumes.md](bugs/recovery/restored-last-block-never-resumes.md) | The chain did not go on from a last block that only a snapshot brought back |
| [restored-peers-make-holder-erase.md](bugs/recovery/restored-peers-make-holder-erase.md) | The only holder of some blocks erased them on its peers' word |
| [rival-draft-strands-validator.md](bugs/recovery/rival-draft-strands-validator.md) | A validator that took a rival draft never came back |
| [same-recovery-twice.md](bugs/recovery/same-recovery-twice.md) | Two recoveries from the same backups signed alike |
| [second-recovery-drops-kept-block.md](bugs/recovery/second-recovery-drops-kept-block.md) | A second recovery dropped the block that the first one kept |
| [serves-below-kept-block.md](bugs/recovery/serves-below-kept-block.md) | After an accepted loss, nodes served before the kept block had run again |
| [slow-clocks-unvoid.md](bugs/recovery/slow-clocks-unvoid.md) | With two slow clocks of four, a lost payment was not void |
| [snapshot-save-closes-last-survivor.md](bugs/recovery/snapshot-save-closes-last-survivor.md) | Saving a snapshot halted a last survivor that had a damaged block |
| [stale-recovery-strands-its-taker.md](bugs/recovery/stale-recovery-strands-its-taker.md) | A validator that alone took a recovery stayed out for good |
| [state-put-aside.md](bugs/recovery/state-put-aside.md) | Validators put their states aside for one that was lost |
| [successor-beside-restored-home.md](bugs/recovery/successor-beside-restored-home.md) | `genesis from-snapshot` took a given-up snapshot beside a restored home |
| [successor-drops-decisions.md](bugs/recovery/successor-drops-decisions.md) | A successor chain dropped the operators' holds without a word |
| [successor-from-given-up-branch.md](bugs/recovery/successor-from-given-up-branch.md) | A successor was founded on a branch that a recovery gave up |
| [unsealed-download.md](bugs/recovery/unsealed-download.md) | A damaged node took a past recovery for a second history |
| [untagged-payments-slow-a-rolling-update.md](bugs/recovery/untagged-payments-slow-a-rolling-update.md) | One member's untagged payments slow the chain in a rolling update |
| [void-comes-back.md](bugs/recovery/void-comes-back.md) | A later outage made new payments void |
| [void-depended-on-clocks.md](bugs/recovery/void-depended-on-clocks.md) | After an accepted loss, wrong clocks let a payment run twice |
| [waits-for-lost-tip.md](bugs/recovery/waits-for-lost-tip.md) | A node kept waiting for a tip that a loss had given up |

### Restarts

| File | Bug |
|---|---|
| [aged-0.5-homes.md](bugs/restarts/aged-0.5-homes.md) | Original homes of 0.5.0 counted as old images |
| [backup-started-by-0.5.md](bugs/restarts/backup-started-by-0.5.md) | Backups that 0.5.0 had started testified as intact |
| [backups-from-before-growth-fork.md](bugs/restarts/backups-from-before-growth-fork.md) | Founders put back to before a growth forked the chain |
| [client-cannot-stop-vouch-after-new-term.md](bugs/restarts/client-cannot-stop-vouch-after-new-term.md) | A checkpoint from a later term stopped no false word (open in part) |
| [client-cannot-stop-vouch.md](bugs/restarts/client-cannot-stop-vouch.md) | No client could stop a false word |
| [cure-counts-founders-clocks.md](bugs/restarts/cure-counts-founders-clocks.md) | In a smaller roster, one slow clock made a validator discard its vote record |
| [damaged-joins-stop-recovery.md](bugs/restarts/damaged-joins-stop-recovery.md) | Damaged join numbers on every validator stopped even a recovery |
| [doubted-for-good.md](bugs/restarts/doubted-for-good.md) | A moved home stayed a copy if the change of roster lapsed |
| [follower-cannot-stop-vouch-after-recovery.md](bugs/restarts/follower-cannot-stop-vouch-after-recovery.md) | A follower could not stop a word for a backup from before a recovery |
| [founded-twice.md](bugs/restarts/founded-twice.md) | Founders that are all made again found the chain anew |
| [founder-joined-again.md](bugs/restarts/founder-joined-again.md) | A founder that joined again passed as an original |
| [hot-backup-passes-as-original.md](bugs/restarts/hot-backup-passes-as-original.md) | A backup of a running home passed as an original |
| [hot-backups-stop-the-chain.md](bugs/restarts/hot-backups-stop-the-chain.md) | Two restored hot backups stopped the chain (also K69, K7) |
| [interrupted-vouch-leaves-its-word.md](bugs/restarts/interrupted-vouch-leaves-its-word.md) | An interrupted `node vouch` left its word for the next home (K20) |
| [join-twice-never-starts.md](bugs/restarts/join-twice-never-starts.md) | Joining twice kept a new chain from starting |
| [joined-again-from-safe.md](bugs/restarts/joined-again-from-safe.md) | A newcomer that joined again from its untouched keys forked the chain |
| [k146-votes-before-catching-up.md](bugs/restarts/k146-votes-before-catching-up.md) | A restored validator voted before it had the latest blocks (K146) |
| [k18-restart-forgets-a-claim.md](bugs/restarts/k18-restart-forgets-a-claim.md) | A restart forgot a client's checkpoint from a later term (K18) |
| [k25-peers-without-marks.md](bugs/restarts/k25-peers-without-marks.md) | Peers of 0.6.0 counted without a mark (K25) |
| [k26-memory-folder.md](bugs/restarts/k26-memory-folder.md) | The memory folder could be on a disk, or be taken by another user (K26, K9) |
| [k77-witness-and-validator-trust-anybody.md](bugs/restarts/k77-witness-and-validator-trust-anybody.md) | A validator trusted any witness, and a witness served anybody (K77, K3) |
| [known10-disk-images-revert.md](bugs/restarts/known10-disk-images-revert.md) | A quorum of disk images reverted a payment |
| [known11-cut-record-passes-as-intact.md](bugs/restarts/known11-cut-record-passes-as-intact.md) | A vote record that was cut short testified as intact |
| [known11-two-flipped-bits-fork.md](bugs/restarts/known11-two-flipped-bits-fork.md) | A flipped bit in each of two vote records reverted a payment |
| [known30-missed-founding.md](bugs/restarts/known30-missed-founding.md) | A validator that misses the founding cannot stand in for one that stops |
| [last-block-without-its-seal.md](bugs/restarts/last-block-without-its-seal.md) | The only validator with the state could not offer it |
| [left-behind-homes.md](bugs/restarts/left-behind-homes.md) | Homes that were left behind reverted a payment |
| [move-back-needs-no-release.md](bugs/restarts/move-back-needs-no-release.md) | After a move back, `node vouch` asked for no release |
| [no-birth-time-backup-forks.md](bugs/restarts/no-birth-time-backup-forks.md) | Without creation times, a backup passed as an original |
| [old-blocks-discard-records.md](bugs/restarts/old-blocks-discard-records.md) | Old blocks made failing validators discard their vote records |
| [old-home-poisons-memory.md](bugs/restarts/old-home-poisons-memory.md) | Starting a given-up home cost the live home its vote record |
| [old-recovery-releases-backups.md](bugs/restarts/old-recovery-releases-backups.md) | An old recovery let copied homes fork the chain |
| [power-cut-after-first-vote-denies-loss.md](bugs/restarts/power-cut-after-first-vote-denies-loss.md) | A power cut after a joiner's first vote hid the gap in its record (K22) |
| [release-erases-successors-mark.md](bugs/restarts/release-erases-successors-mark.md) | `node release` on a home left behind erased its successor's mark |
| [release-succeeds-without-erasing.md](bugs/restarts/release-succeeds-without-erasing.md) | `node release` succeeded in the wrong memory folder |
| [released-home-takes-its-receipt.md](bugs/restarts/released-home-takes-its-receipt.md) | A released home took its own receipt |
| [remade-home-releases-backups.md](bugs/restarts/remade-home-releases-backups.md) | A home that was made again released a quorum of backups |
| [restart-makes-backup-intact.md](bugs/restarts/restart-makes-backup-intact.md) | A restart turned a backup into an intact vote record |
| [rollback-makes-copies.md](bugs/restarts/rollback-makes-copies.md) | Going back to 0.5.0 and forward again made copies of all homes |
| [silent-upstream-hides-follower-from-vouch.md](bugs/restarts/silent-upstream-hides-follower-from-vouch.md) | One silent upstream node kept a follower from stopping a false word |
| [silent-witness-stops-serving.md](bugs/restarts/silent-witness-stops-serving.md) | A validator refuses clients while its witness is down (open) |
| [superseded-process-refills-witness.md](bugs/restarts/superseded-process-refills-witness.md) | A replaced process refilled a rebooted witness, and forked the chain |
| [true-word-refused-in-passing.md](bugs/restarts/true-word-refused-in-passing.md) | `node vouch` refused a true word while the node applied its last block |
| [unreachable-witnesses-called-lost-marks.md](bugs/restarts/unreachable-witnesses-called-lost-marks.md) | Unreachable witnesses were reported as lost marks (K41) |
| [unseen-vote.md](bugs/restarts/unseen-vote.md) | A restored disk contradicted a vote that nobody saw |
| [updated-witness-refuses-its-validator.md](bugs/restarts/updated-witness-refuses-its-validator.md) | An updated witness refused its validator, and called itself ready |
| [voting-after-panic.md](bugs/restarts/voting-after-panic.md) | A validator said that it voted after consensus had panicked |
| [vouch-overrules-a-joiners-mark.md](bugs/restarts/vouch-overrules-a-joiners-mark.md) | A word made a rejoined backup's record intact (K21) |
| [vouch-past-a-follower.md](bugs/restarts/vouch-past-a-follower.md) | `vouch` succeeded for images while a follower held later blocks |
| [wait-ends-with-its-term.md](bugs/restarts/wait-ends-with-its-term.md) | A restored validator served an old block as it entered the next epoch |
| [witness-image-costs-running-validator-its-mark.md](bugs/restarts/witness-image-costs-running-validator-its-mark.md) | A witness that boots an older image costs its validator the mark |
| [word-forgets-the-floor.md](bugs/restarts/word-forgets-the-floor.md) | A truthful word dropped a joined validator's floor |
| [word-needs-shared-memory.md](bugs/restarts/word-needs-shared-memory.md) | `node vouch` failed unless it shared the memory folder of its node |
| [word-passes-to-restored-backup.md](bugs/restarts/word-passes-to-restored-backup.md) | A true word passed to a backup that was restored later |
| [word-waits-for-a-stopped-home.md](bugs/restarts/word-waits-for-a-stopped-home.md) | A word waited for a stopped home while it became untrue |

### Storage

| File | Bug |
|---|---|
| [abandoned-archive-erases-live-home.md](bugs/storage/abandoned-archive-erases-live-home.md) | A restore erased a live home before it refused an abandoned archive |
| [archive-copies-damage.md](bugs/storage/archive-copies-damage.md) | A follower archived a damaged state in silence |
| [archive-damage-halts-follower.md](bugs/storage/archive-damage-halts-follower.md) | A read of a damaged archive halted its follower |
| [archive-disk-unmounted.md](bugs/storage/archive-disk-unmounted.md) | A follower archived beneath a mount point |
| [archive-restore-fails-after-roster-change.md](bugs/storage/archive-restore-fails-after-roster-change.md) | A restore ran no archived block if validators had changed after the archive's end |
| [archive-restore-stops-before-roster-change.md](bugs/storage/archive-restore-stops-before-roster-change.md) | A restore failed on an archive that began just before a change of validators |
| [archive-serves-lost-branch.md](bugs/storage/archive-serves-lost-branch.md) | An archive served blocks that a recovery had given up |
| [archive-skips-after-damaged-block.md](bugs/storage/archive-skips-after-damaged-block.md) | One damaged block kept the rest of its file from the archive |
| [archive-skips-blocks-between-gaps.md](bugs/storage/archive-skips-blocks-between-gaps.md) | The archive never fetched the blocks between two gaps of its upstream |
| [archive-stops-at-lost-found.md](bugs/storage/archive-stops-at-lost-found.md) | `lost+found` stopped an archive |
| [archive-stuck-after-loss.md](bugs/storage/archive-stuck-after-loss.md) | Moving abandoned files away did not restart the archive |
| [archive-unusable-after-next-upgrade.md](bugs/storage/archive-unusable-after-next-upgrade.md) | An archive could not be audited after the next upgrade |
| [archived-feed-times-out.md](bugs/storage/archived-feed-times-out.md) | A quiet stretch of the archived feed could not be read |
| [audit-archive-tears-history-archive.md](bugs/storage/audit-archive-tears-history-archive.md) | A new history archive began with an old migration and a lasting gap |
| [bad-sector-halts-for-good.md](bugs/storage/bad-sector-halts-for-good.md) | One unreadable sector halted a validator for good |
| [cells-lost-before-checkpoint.md](bugs/storage/cells-lost-before-checkpoint.md) | A killed node with an index could not open its state |
| [cut-in-short-cut-erases-history.md](bugs/storage/cut-in-short-cut-erases-history.md) | Losing the links during the short cut erased a validator's history |
| [damaged-block-gaps-archive.md](bugs/storage/damaged-block-gaps-archive.md) | A flipped bit left a gap in the archive |
| [emptied-bucket-passes-check.md](bugs/storage/emptied-bucket-passes-check.md) | An archive that had lost every file of blocks began again in silence |
| [failed-writes-end-the-process.md](bugs/storage/failed-writes-end-the-process.md) | Writes that failed for a few seconds ended the node's process |
| [filled-gap-stays-pruned.md](bugs/storage/filled-gap-stays-pruned.md) | A follower denied blocks that its archive had |
| [founding-on-damaged-genesis.md](bugs/storage/founding-on-damaged-genesis.md) | The ceremony founded a chain on a damaged genesis folder |
| [fresh-snapshot-fails-archive-restore.md](bugs/storage/fresh-snapshot-fails-archive-restore.md) | A recent snapshot failed a restore from the archive |
| [full-archiver-never-resumes.md](bugs/storage/full-archiver-never-resumes.md) | A follower waited for room that only it could make |
| [gap-fills-disk.md](bugs/storage/gap-fills-disk.md) | Blocks fetched beside a state could leave it no room |
| [k11-heavy-block-swept-in-memory.md](bugs/storage/k11-heavy-block-swept-in-memory.md) | A kept block's sweep was held in memory (K11) |
| [k63-archive-lacks-correction.md](bugs/storage/k63-archive-lacks-correction.md) | A migration's archive lacked its correction's blocks (K63) |
| [k72-making-room-copies-links.md](bugs/storage/k72-making-room-copies-links.md) | A sync that was short of room copied hard-linked files (K72) |
| [killed-archive-restore-is-refused.md](bugs/storage/killed-archive-restore-is-refused.md) | A killed `restore --archive` could not be run again |
| [known13-kill-in-short-cut.md](bugs/storage/known13-kill-in-short-cut.md) | A kill during the state-sync short cut erased a validator's history |
| [known29-damaged-blocks-on-all.md](bugs/storage/known29-damaged-blocks-on-all.md) | With recent blocks damaged on all validators, no recovery could start |
| [later-gap-fails-earlier-audit.md](bugs/storage/later-gap-fails-earlier-audit.md) | A later gap made the audit of a sound upgrade fail |
| [loss-takes-kept-blocks-out-of-archive.md](bugs/storage/loss-takes-kept-blocks-out-of-archive.md) | Kept blocks left the archive with abandoned ones |
| [lost-chain-file-is-never-rewritten.md](bugs/storage/lost-chain-file-is-never-rewritten.md) | A lost chain file made a whole archive unrestorable |
| [nightly-backup-outgrows-disk.md](bugs/storage/nightly-backup-outgrows-disk.md) | Incremental backups grew until they could not be restored |
| [old-backup-tears-archive.md](bugs/storage/old-backup-tears-archive.md) | Restoring a backup from before the archive made its check fail for good |
| [old-history-damage-wipes-node.md](bugs/storage/old-history-damage-wipes-node.md) | Damage to old blocks erased the whole node, or halted it for good |
| [outdated-latest-manifest.md](bugs/storage/outdated-latest-manifest.md) | A power cut could bring back a commit whose segment was gone |
| [replaced-disk-gaps-archive.md](bugs/storage/replaced-disk-gaps-archive.md) | A new disk left a gap in the archive |
| [restore-archive-keeps-damage.md](bugs/storage/restore-archive-keeps-damage.md) | A restore from an archive said "Restored", and kept a damaged state |
| [restore-archive-stops-short.md](bugs/storage/restore-archive-stops-short.md) | A restore did not run the blocks that it had just archived |
| [restore-archives-abandoned-blocks.md](bugs/storage/restore-archives-abandoned-blocks.md) | A restore archived abandoned blocks |
| [restore-disarms-unmount-guard.md](bugs/storage/restore-disarms-unmount-guard.md) | Seeding a follower hid that its archive's disk had gone |
| [restore-erases-unarchived-blocks.md](bugs/storage/restore-erases-unarchived-blocks.md) | A restore erased blocks that the archive lacked |
| [restore-leaves-archive-gap.md](bugs/storage/restore-leaves-archive-gap.md) | A restore left a gap that upstream could fill |
| [restore-links-backup.md](bugs/storage/restore-links-backup.md) | A restored node shared its files with its backup |
| [restore-lists-per-height.md](bugs/storage/restore-lists-per-height.md) | A restore of a damaged follower listed its archive once for every height |
| [resumed-save-keeps-damage.md](bugs/storage/resumed-save-keeps-damage.md) | A resumed `snapshot save` kept damaged pages |
| [roster-change-keeps-archive-gap-open.md](bugs/storage/roster-change-keeps-archive-gap-open.md) | After a change of validators, a gap in the archive stayed though a peer had its blocks |
| [smaller-roster-damage-never-heals.md](bugs/storage/smaller-roster-damage-never-heals.md) | A damaged validator never healed once the roster was smaller than the founders' quorum |
| [snapshot-without-its-bodies-passes.md](bugs/storage/snapshot-without-its-bodies-passes.md) | A snapshot passed its check without its file of bodies |
| [staged-damage.md](bugs/storage/staged-damage.md) | Touching staged files just before a block overran the budget |
| [staged-file-lost-wipes-node.md](bugs/storage/staged-file-lost-wipes-node.md) | A lost staged file made a validator erase its state and history |
| [sync-keeps-old-state-open.md](bugs/storage/sync-keeps-old-state-open.md) | State sync kept the discarded state open, and filled the disk |
| [sync-starts-over.md](bugs/storage/sync-starts-over.md) | A slow state sync started from nothing, again and again |
| [sync-that-never-ends.md](bugs/storage/sync-that-never-ends.md) | A node downloaded the state again and again |
| [sync-while-warming-halts.md](bugs/storage/sync-while-warming-halts.md) | A state sync that began while the node warmed its caches halted it |
| [young-archive-fails-restore.md](bugs/storage/young-archive-fails-restore.md) | A restore refused an archive that had no blocks yet |
| [young-archive-fills-mount-point.md](bugs/storage/young-archive-fills-mount-point.md) | A young archive was written beneath its mount point |
| [archive-behind-changed-link.md](bugs/storage/archive-behind-changed-link.md) | Behind a changed link, the archive was written to the old disk |
| [last-blocks-stay-out-of-archive.md](bugs/storage/last-blocks-stay-out-of-archive.md) | A stopped chain's last blocks never reached the history archive |
