# Journal

One file for each key decision: the problem, the options with their numbers, what failed, and the choice. Its figures are those of its day.
[The manual](../docs) has the current ones, and [experiments/](../experiments) the designs that lost.

## The twenty decisions that explain today's design

| Part | Decision |
|---|---|
| The migration | [Convert an item when it is used, and all others by a sweep](decisions/lazy-or-scheduled.md) |
| | [Convert a small account at once, and a large one by a job that only its own requests wait for](decisions/fold.md) |
| | [Convert from the upload on, keep that work level with the payments, and save it](decisions/saved-staging.md) |
| | [End a block's chunk at a key, and adopt it in one splice](decisions/convert-once.md) |
| | [Give blocks fixed limits, and move the sweep by what validators have staged](decisions/no-forecasts.md) |
| | [Keep a provisional upgrade reversible](decisions/a-way-back.md) |
| Authorizing and checking | [Count a validator as ready only after it has tried every item](decisions/nothing-unchecked-goes-live.md) |
| | [Verify against a one-shot conversion of the state before the upgrade](decisions/offline-reference.md) |
| | [Freeze old protocols, and raise a chain once every validator has the release](decisions/protocol-raises-itself.md) |
| Calls and blocks | [Count gas in the module's own code, so that every node agrees](decisions/metering.md) |
| | [Give each call its turn at each account, on all cores](decisions/one-pass.md) |
| | [Bound a block by one weight, from a capacity that operators choose](decisions/honest-weight.md) |
| | [Make a 202 a reserved place in a block](decisions/reservations.md) |
| | [Sign many calls at once, and run a payment's id only once](decisions/envelopes-and-payment-ids.md) |
| Storage | [Keep the ledger as a Merkle trie with large leaves, in append-only files](decisions/state-root-and-store.md) |
| | [Keep accounts' headers in tiles of 4 KiB](decisions/tiles.md) |
| Agreement and faults | [Use Simplex, and run a block before the vote that makes it final](decisions/consensus-library.md) |
| | [Rest the right to sign on a mark in memory, since a disk can be old](decisions/signer.md) |
| | [Take an answer only from enough nodes that agree](decisions/reads-need-agreement.md) |
| | [Run whole nodes from a seed, under faults](decisions/one-simulator.md) |

## The rest

| Folder | What it holds |
|---|---|
| [decisions](decisions/README.md) | Every decision, also those that a later one replaced |
| [runs](runs/README.md) | Measurements, trials and reviews. [The runs of 0.9.0](runs/runs-of-0.9.0.md) say what stands in the way of the target |
| [bugs](bugs/README.md) | One file for each bug: how it showed, its cause, its fix and its test |
| [changed-tests](changed-tests/README.md) | Each change to an existing test or judge, with a second reader's verdict |
