# A home without its state forgot how far it had come

Found by a model that wrote none of the code.

- **How it showed.** After `rm -r state`, a restore left no record of the highest block, and a follower answered from before a payment that it had shown. `node seed` erased the newer history, unasked.
- **Cause.** Both looked only at the state.
- **Fix.** Blocks count too: they are remembered, a seed refuses them, and `deploy up` leaves such a home to fetch its state.
- **Test.** `blocks_that_outlived_their_state_are_not_seeded_over_and_a_restore_remembers_them`, in `chain/tests/chain/epochs.rs`.
- **Cost.** None.
