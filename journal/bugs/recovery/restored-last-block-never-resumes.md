# The chain did not go on from a last block that only a snapshot brought back

**Found by** a model, on real processes, three times of three, and on 0.7.0 too. Over f validators went back to backups with their marks alive, and one was restored from a follower's snapshot. All voted, and no block came. A signed recovery cured it with no loss.

**Cause.** Consensus builds only on a block as it was proposed, with its view, its leader and its parent's commitment. Only `consensus/` holds that, and no validator had it.

**Fix.** A block's seal names its view and its parent's, the view names the leader, and the parent's seal has that commitment. So a snapshot also keeps the seal before its last one. A validator that sees no block for two block times rebuilds the proposal from its history, if consensus lacks it. Blocks between the two seals are rebuilt too, with a search for their views. The result counts only if the seal signs it.

**Tests.** `test_the_chain_goes_on_from_a_last_block_that_only_a_snapshot_had` and `a_block_is_rebuilt_through_unsealed_ones_and_only_as_its_seal_names_it`.

**Cost.** One more request and one more seal for each snapshot.

**Limit.** A snapshot of 0.7.0 has neither the block nor that seal, and neither may one of a node that has run no block since a state sync. Those still need a recovery, as does a search that fails after 64 tries.
