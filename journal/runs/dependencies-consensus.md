# Consensus and the node, read against their libraries

A model that had written none of it read `crates/node/consensus` and the node's driver and life against the source of commonware
2026.10.0. Library paths start at a crate's `src/`. It did not read the shard engine or simplex's state machine beyond their
docs and the places named here, nor the erasure code, the BLS code or tokio's own source.
[consensus-library.md](../decisions/consensus-library.md) has what was examined before.

## Fixed

The first four were reproduced by a test before the fix.

### The cure could stop the chain for good

After two panics in a row, a process dropped consensus's recent blocks at once. But marshal delivers nothing until it has
the floor block (consensus, `marshal/core/actor.rs`, `install_floor`), and only those stores hold it. So any cause that
validators share, such as a bug that a message trips, became a lasting stop 6 s later. The docs said "at least one validator
must keep its blocks", and nothing saw to it. Four simulated nodes that had all discarded made no progress in 300 s.

| Option | Why not |
|---|---|
| Discard only after a panic while opening | A bad release panics there on every validator |
| Move the blocks aside | Every operator would have to put them back, and merge them with newer ones |
| Rebuild the floor block from the history | A block that is certified but not yet final would still be lost |
| **Discard only once the chain has moved without this validator** | Chosen. A quorum then holds later blocks |

A node that goes stale instead keeps its storage and tries again. The price: if more than f validators are down or damaged
at once, a damaged one waits for another to return, or for a person. The rule moved from the command into the node, so the
simulation now runs it, and also runs it after failed writes.

On a devnet with 1 s blocks, a validator with every consensus file spoilt went through both cures and signed after 32 s (one run).

Tests: `sim/tests/nodes/faults.rs`, `a_failure_of_consensus_on_every_validator_makes_none_discard_its_storage` and the next.

### A verdict could be lost

The library asks for a verdict once (consensus, `lib.rs`, `certify`). The node found a block's parent, and then ran the block in
a second call. With five rival blocks open, one more could push the parent out in between, and the request stayed pending.
The block now goes through the loop that runs its ancestors, which looks again.

Test: `sim/tests/nodes/races.rs`, `a_rival_that_pushes_out_the_parent_at_any_point_leaves_the_verdict`.

### A wrong clock at the start kept a validator out

The handshake stamps itself from the runtime's clock (stream, `sake/protocol.rs`). Ours is the wall clock at the start plus the time
since. So a node that started before its clock was set, more than a day off, never connected. Any stamp is now accepted.

Test: `consensus/tests/network/steady.rs`, `a_validator_whose_clock_was_years_off_at_its_start_still_connects`.

### One address could take every place for handshakes

The library allows 512 at once, and expects the rate for an address to keep it below that (p2p, `authenticated/lookup/config.rs`).
At 60 validators ours let one address hold over 1,400, and no validator got in. It now holds at most 448. Several addresses still
could, until [a later fix](../bugs/operations/known33-handshakes-from-many-addresses.md).

Test: `consensus/src/network/tests.rs`.

### The cure removed folders that were not its own

The manual suggests a filesystem for the consensus folder, which then holds `lost+found`. The cure would have failed on it and
ended the process. It also removed folders in any order, so a crash could leave the record's mark without its journal.
Both come from reading. It now removes only this validator's partitions, the mark first.

## Examined and found sound

All come from reading.

| Contract | Source | Why it holds |
|---|---|---|
| A vote is durable before it leaves | consensus, `simplex/actors/voter/actor.rs` | `notify` asserts a synced journal, and our blob passes `sync` through |
| A block is durable before the vote to finalize it | consensus, `marshal/coding/marshaled.rs` | The verdict waits for the store |
| A closed `certify` is never asked again | The same two | We stay pending instead, also when the ancestry ends |
| `false` must be the same everywhere | consensus, `lib.rs` | It comes only from the block and its parent. A late stamp waits, and a local fault halts |
| `None` from `propose` | `voter/actor.rs` | It ends the view at once, as `App` says |
| Dropped `propose` and `verify` futures | `marshaled.rs` | Blocking work runs to its end under one lock, and its result is only a fork |
| A dropped acknowledgement stops marshal | `marshal/core/actor.rs` | We drop one only when marshal has cleared it and offered another |
| Blocks come again after a restart | The same | Those at or below the node's height are acknowledged, and a known height is compared |
| A floor must verify, or marshal panics | The same | `Committee::open` checks it first |
| Pruning above the processed height is ignored | The same | We keep at least 8 blocks below it |
| A floor prunes the journal | `voter/actor.rs` | It is journaled first, so pruned votes never contradict the record |
| Reported votes are not verified | `simplex/config.rs`, `batcher/round.rs` | Signer and sender must match, so a liar can spoil only testimony about itself |
| Encodings are canonical, and the digest covers the context | consensus, `lib.rs` | Borsh is strict, the body's hash covers signatures, and the digest holds the origin |
| Full mailboxes | `marshal/core/mailbox.rs` | Floors and prunes are merged, and requests that still matter are queued |
| The shard engine needs 6 records | `marshal/coding/shards/engine.rs` | It has 6. A block has f + 1 data shards, as our limit on a shard assumes |
| Sending an oversized message panics | p2p, `lookup/config.rs` | Links check first, and the library's own largest message is asserted to fit |
| A receiver past its quota stalls the whole connection | p2p, `authenticated/connection.rs` | Senders keep the same quota. So quotas are protocol, and cannot be raised in a rolling upgrade |
| A message on the census channel | The same | It is dropped |
| Aborting a task | runtime, `utils/handle.rs`, `utils/supervision.rs` | Its children end after it does, so `Voter::stop` cannot trip the watch on them. Dead children are reaped |
| What is readable at a start is durable | runtime, `lib.rs`, `tokio/runtime.rs` | The library flushes the filesystem under its lock |
| Votes share 512 blocking threads with the node | `tokio/runtime.rs` | Peers get 4 answers at once, and the door one batch |

## Left as it is

| Weakness | Bound |
|---|---|
| A journal ends at its first bad page, with no error (storage, `journal/segmented/variable.rs`) | That is an [old disk](../../crates/node/signer/src/argument.md) |
| The links share one queue to each peer (p2p, `authenticated/relay.rs`), so a slow peer can lose any link's messages | Votes have a queue of their own, and the rest is sent again |
