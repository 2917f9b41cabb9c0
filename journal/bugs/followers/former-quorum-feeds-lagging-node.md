# Removed validators could feed their own blocks to a node that knew of their removal

**Found by** a model that wrote none of the code, as what [another fix](former-quorum-halts-follower.md) left open. It was shown in a test, and not on processes.

**How it showed.** A former quorum showed the true handover, and then its own sealed blocks from before it. A node that was short of the handover took them.

**Cause.** A seal was enough for any height of its epoch. The same held for an offered state.

**Fix.** In an epoch that has ended, a header counts only if it is an ancestor of the last block, which the handover names. The node first follows the parents' hashes back from there (`chain/src/sync/lineage.rs`).
It takes no state from an ended epoch but the last one. `verify` and the other commands that read blocks use the same code.

**Test.** `a_removed_set_that_shows_its_removal_passes_off_no_block_and_no_state_before_it`, in `crates/node/chain/tests/chain/epochs.rs`.

**Cost.** One request for every 99 blocks up to the epoch's end, before the first is used, and 32 bytes of memory for each. Some peer in reach must hold the epoch's last block, and the headers before it.

**What no fix can reach.** A node that has never seen the handover cannot tell the former quorum from the present one: see [proofs.md](../../../docs/integrate/proofs.md#changes-of-validators).
