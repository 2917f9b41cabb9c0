# Journal

One file for each key decision: the problem, the options with their numbers, what failed, and the choice. Figures here are
those of the day of the decision. [docs/](../docs) has the current ones, and [experiments/](../experiments) the designs that lost.

| File | Decision |
|---|---|
| [lazy-or-scheduled.md](lazy-or-scheduled.md) | Convert items both on access and by a sweep |
| [pace.md](pace.md) | Every validator sweeps ahead and reports its times, and the leader chooses the steps from those |
| [metering.md](metering.md) | Inject our own gas and stack counters, and leave wasmtime only to compile and run |
| [instance-reset.md](instance-reset.md) | Make an instance fresh by restoring only the memory that a call wrote |
| [state-root-and-store.md](state-root-and-store.md) | A binary Merkle trie with fat leaves, in our own append-only files |
| [store-speed.md](store-speed.md) | Speed up the store without changing its roots or files |
| [state-sync.md](state-sync.md) | Keep history in checksummed logs, and move state as subtrees that are checked one by one |
| [consensus-library.md](consensus-library.md) | Use commonware's Simplex, and execute a block before the vote that finalizes it |
| [coming-back.md](coming-back.md) | A restarted validator asks its peers before it trusts its own vote record |
| [pool-and-forwarding.md](pool-and-forwarding.md) | Forward transactions to leaders, and refuse an overload at the door |
| [http-api.md](http-api.md) | A node that is behind refuses, and each kind of request has room of its own |
| [offline-reference.md](offline-reference.md) | The reference converts the state of H-1 in one pass, and replays the calls up to F |
| [checking-answers.md](checking-answers.md) | Record every answer, and judge it afterwards against a second implementation |

| File | Findings of |
|---|---|
| [first-version.md](first-version.md) | Timing the first version, which later ones are measured against |
| [upgrade-day.md](upgrade-day.md) | Staging an upgrade on real processes, with timed scenarios |
| [bugs-found-by-simulation.md](bugs-found-by-simulation.md) | Simulating whole clusters from a seed |
| [bugs-found-by-chaos.md](bugs-found-by-chaos.md) | Injecting faults into real processes |
| [wide-area-faults.md](wide-area-faults.md) | Injecting faults on separate machines in four regions |
| [review-findings.md](review-findings.md) | A model's reading of code that it had not written |
