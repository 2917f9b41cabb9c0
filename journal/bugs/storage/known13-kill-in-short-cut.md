# A kill during the state-sync short cut erased a validator's history

**Found by** a model that wrote none of the code.

**How it showed.** A validator that was far behind took its peers' state, and was killed a second into that. Afterwards its history began 64 MiB before the tip.

**Cause.** The blocks between were written without syncs, so after a crash the whole history was wiped. A single failed request for one of them cleared it too, and so did a second attempt at a lower state.

**Fix.** See [the decision](../../decisions/no-block-is-erased.md): a crash cuts back only the unsynced blocks, a failed request is tried again, and a lower state is followed by the stored blocks.
A failure to fetch blocks also dropped the import while it could be writing. Each now lets the other end.

**Tests.** In `crates/node/chain/tests/chain/mending.rs`: `a_crash_at_any_write_of_a_sync_loses_no_block_whether_or_not_the_peers_have_those_between`, `a_sync_that_cannot_get_a_block_between_for_now_goes_on_later` and
`a_sync_that_goes_on_at_an_earlier_state_runs_the_blocks_that_it_has_stored`.

**Cost.** Six more syncs for each 32 MiB of blocks between.
