# The checks before 0.9.0's release

The model that prepared the release ran these, on a machine that other work kept busy. Each ran once, unless it says otherwise.

## The main job, installed in three ways

All passed every check, with no block over its budget.

| Program | Commit | Job | Final payments |
|---|---|---|---|
| `scripts/demo` in a fresh clone, on eight cores of its own | `74d66d78` | The demo, in 173 s. Its slowest block took 212 of 1,000 ms | 79,932 |
| The same on two cores | `74d66d78` | The demo, in 180 s. Its slowest block took 330 ms | 81,424 |
| The Debian package of `scripts/package` | `74d66d78` | `upgrade run` to the package's `marrow-v2`, on 50,000 accounts under 300 transfers a second | 15,507 |
| `cargo install --locked --git file://… stepwise` | `e5b4f3fc` | The same, with the clone's module | 15,462 |

The package and the demos shared one build, which was not made on two cores. It took about 6 minutes, and so did the install, both with most dependencies compiled already. The install compiled all 31 of its own crates.
The package was unpacked and not installed, so its `postinst` and its service did not run. The tar file's program has the same bytes.

## Updating from 0.8.0

0.8.0 founded four validators with remote witnesses and a follower, on 50,000 accounts with 1 s blocks, and began a slow migration to v2. Under 300 transfers a second, a script then took the changelog's steps 7 to 11.
It ended with `verify`, and with `upgrade run` of the fold under envelopes with payment ids.

| Founded on | Program | Protocol 6 came at | Final payments: in the update; in the fold | Lost or wrong |
|---|---|---|---|---|
| Protocol 5 | `c46934bb` | Block 69 | 31,922; 17,299 | 0 |
| Protocol 1 | `c46934bb` | Block 69 | 31,421; 17,320 | 0 |
| Protocol 5 | The code of `74d66d78` | Block 53 | 24,901; 16,815 | 0 |
| Protocol 1 | The code of `74d66d78` | Block 53 | 25,437; 16,958 | 0 |

Each chain raised itself in mid-migration, and both audits passed. Every store kept format 3 until its second restart, and then had format 5. `test_rolling.py` now checks that too.

**All four loads of the update exited with 3.** They were not given the restarts with `--faults`, and said that a node "lacked block 1". By the code, that is a starting node's height of 0 after a restart too short for `load` to notice. The first two also had blocks over the budget by a wait for staging. So these runs say nothing of the budget.

The first script asked `node may-stop` for a validator before it restarted only its witness. That leave then barred the next stop for 120 s. The changelog now says to wait for `/readyz`.

## Pins and data

- `golden_6.rs` pins protocol 6's chains, with the raise from each earlier protocol. The rule on attested terms is not the engine's. No rule was switched off to see a pin change.
- A merge of 40 holds in `marrow-jobs` outweighs a block of 100 transfers under protocol 6, and is then skipped for ever. The pinned chain raises its block weight first.
- The archive was written by the code of `74d66d78`, in 200 s. [The list of formats](../decisions/pinned-formats.md) names each pin. `progress.json` and the access log have none, and the ledger of one's own has no stored network.
- `make` now passes over a load's problems of speed, which had failed it for 0.8.0.
- **The first of five runs of `make` failed,** on `c46934bb`: a validator stopped in the orderly way in mid-load. Another script was just then signalling ids of processes that had ended, on a machine that reuses ids within minutes. That is the likely cause, and it was not shown. `make` now signals only jobs that still run.

## The commit of each new format

| Format | First in |
|---|---|
| Protocol 6, with the rules for payments' identity, owners, linked headers and listed writes | `b1dbfb90` |
| The message that raises the protocol | `c88e5dfa` |
| A change of capacity | `9287214e` |
| A chunk that ends at a key; whole registers; demands that take turns | `7c40e13f`; `c6570bfe`; `bc1db660` |
| Envelopes and payment ids; their hash in a successor's genesis | `3976d732`; `2844acb3` |
| Validity by weight; its final prices; the cap on an envelope's weight | `aeb4fc46`; `d4ccd1b0`; `c92d290d` |
| A genesis with suspended calls | `7ad3b53e` |
| Store format 5, and `stepwise-latest-v2` | `7d67927c` |
| Saved staging | `7080abed`, changed by `13c92667` |
| An answer to a nonce; a checkpoint | `9129318a`; `83d1f2f9` |
| A witness's `last-votes` | `76b82d3e` |
| A module's `stepwise-traffic` | `cac111ac` |
| `progress.json` of `upgrade run`; a proposal's `decide_by` | `adfb3b8c`; `9036f651` |
| The access log | `071273c9` |
| The version; the stored data; **protocol 6 frozen** | `5e2b0073`; `924df1df`; `74d66d78` |
