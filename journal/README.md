# Journal

One file for each key decision: the problem, the options with their numbers, what failed, and the choice. Figures here are
those of the day of the decision. [docs/](../docs) has the current ones, and [experiments/](../experiments) the designs that lost.

| File | Decision |
|---|---|
| [lazy-or-scheduled.md](lazy-or-scheduled.md) | Convert items both on access and by a sweep |
| [fold.md](fold.md) | Convert a small account at once, and a large one by a job that only its own requests wait for |
| [correction.md](correction.md) | Correct a wrong conversion by operators' calls that are computed from the ledger of H-1 |
| [protocol-versions.md](protocol-versions.md) | Keep the version of the node's rules in a record of its own, and change it by a motion |
| [pace.md](pace.md) | Every validator sweeps ahead and reports its times, and the leader chooses the steps from those. The next entry replaced this controller |
| [staged-pace.md](staged-pace.md) | Stage the sweep in idle time, and follow the slowest validator within a bound |
| [producer.md](producer.md) | Decide all work on blocks in one state machine without I/O |
| [metering.md](metering.md) | Inject our own gas and stack counters, and leave wasmtime only to compile and run |
| [instance-reset.md](instance-reset.md) | Make an instance fresh by restoring only the memory that a call wrote |
| [call-totals.md](call-totals.md) | Check in the host that each call's own writes keep the totals |
| [authoring.md](authoring.md) | Embed the SDK in the program, and copy it into an author's project |
| [execution-speed.md](execution-speed.md) | Check signatures in wide batches, keep calls serial, and prepare the next ones meanwhile. The next entry made calls parallel |
| [parallel-calls.md](parallel-calls.md) | Run calls ahead of their turn on all cores, and keep a result only if what it read still holds |
| [fold-calls.md](fold-calls.md) | Note once which old accounts have no entries, and run calls without allocating for each |
| [payment-path.md](payment-path.md) | Top a block up while it is built, propose it early, and check each signature once |
| [state-root-and-store.md](state-root-and-store.md) | A binary Merkle trie with fat leaves, in our own append-only files |
| [store-speed.md](store-speed.md) | Speed up the store without changing its roots or files |
| [patches.md](patches.md) | Keep a page's small changes in its parent's record, and keep the device busy when the state outgrows memory |
| [deltas.md](deltas.md) | Keep branches indexed in memory, and write only their changed children |
| [staging.md](staging.md) | Convert ahead of the cursor in idle time, let blocks adopt the pages, and keep swept bulk under patches |
| [state-sync.md](state-sync.md) | Keep history in checksummed logs, and move state as subtrees that are checked one by one |
| [consensus-library.md](consensus-library.md) | Use commonware's Simplex, and execute a block before the vote that finalizes it |
| [coming-back.md](coming-back.md) | A restarted validator asks its peers before it trusts its own vote record |
| [recovery-time.md](recovery-time.md) | A returning node times a replay against a state sync, and takes the faster |
| [going-back.md](going-back.md) | A node remembers the highest block that it held, and a new chain gets a new id |
| [terms.md](terms.md) | Run consensus anew for each set of validators, and for each recovery |
| [chain-of-trust.md](chain-of-trust.md) | Prove each next set of validators by a seal and a Merkle proof |
| [clocks.md](clocks.md) | Stamp a block with a time that a quorum's clocks have reached |
| [thousand-validators.md](thousand-validators.md) | Send certificates to a few peers, skip dead leaders at once, and repeat less as the network grows |
| [pool-and-forwarding.md](pool-and-forwarding.md) | Forward transactions to leaders, and refuse an overload as it arrives |
| [block-first.md](block-first.md) | Serving, checking and replaying wait for their turn, so that a block has both cores |
| [http-api.md](http-api.md) | A node that is behind refuses, and each kind of request has room of its own |
| [proofs-and-feed.md](proofs-and-feed.md) | Prove a read by running the query on proven pages, and give the feed a cursor that holds on every node |
| [operating.md](operating.md) | Found a network from signed cards, and count each address's requests by the second |
| [health.md](health.md) | The server makes one list of notices for every surface, and nothing waits for the log |
| [offline-reference.md](offline-reference.md) | The reference converts the state of H-1 in one pass, and replays the calls up to F |
| [rehearsal-time.md](rehearsal-time.md) | A rehearsal gives a range, whose upper end is the pace policy's answer to doubled costs |
| [offline-tools.md](offline-tools.md) | Rehearse on the node's own block production, and convert offline in runs |
| [false-passes.md](false-passes.md) | Fail, and do not only warn, on five kinds of mistake that the tools had passed |
| [tool-times.md](tool-times.md) | Pass rows between the offline tools' threads in packed buffers |
| [checking-answers.md](checking-answers.md) | Record every answer, and judge it afterwards against a second implementation |

| File | Findings of |
|---|---|
| [first-version.md](first-version.md) | Timing the first version, which later ones are measured against |
| [earlier-runs.md](earlier-runs.md) | Benchmarks of earlier versions: Marrow's size, high rates, the Polkadot SDK, a fold's blocks, the store and the tools |
| [upgrade-day.md](upgrade-day.md) | Playing through an upgrade on real processes, with timed scenarios |
| [sixty-validators.md](sixty-validators.md) | Migrating 20 million accounts on 60 two-core machines |
| [bugs-found-by-simulation.md](bugs-found-by-simulation.md) | Simulating whole clusters from a seed |
| [bugs-found-by-chaos.md](bugs-found-by-chaos.md) | Injecting faults into real processes |
| [wide-area-faults.md](wide-area-faults.md) | Injecting faults on separate machines in four regions |
| [steady-tests.md](steady-tests.md) | Reserving a devnet's ports, and making overload in tests certain |
| [fuzzing.md](fuzzing.md) | Fuzzing the parsers and the rewriter, and testing the fuzzer with planted bugs |
| [review-findings.md](review-findings.md) | A model's reading of code that it had not written |
| [review-of-0.5.md](review-of-0.5.md) | A model's review of the change from 0.4.0: how time is counted, and which tests changed |
| [dependencies-runtime.md](dependencies-runtime.md) | Reading the runtime, the signatures and the API beside their libraries' source |
| [dependencies-consensus.md](dependencies-consensus.md) | A model's reading of consensus and the node against commonware's source |
| [newcomer-trials.md](newcomer-trials.md) | A model's trials as an author and an operator, from the docs alone |
