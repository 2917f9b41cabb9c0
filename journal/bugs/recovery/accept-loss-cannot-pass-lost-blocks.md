# Accepting a loss did not get past blocks that were gone

Found by a model that wrote none of the code.

- **How it showed.** All validators were restored from an old snapshot. Both `recover draft` and `genesis from-snapshot` refused, even with `--accept-loss`.
- **Cause.** A height that was known to be final was an error before the flag was looked at, in the commands and in the node.
- **Fix.** It is a loss with named heights. The basis says how far it goes, and a node accepts no more than that. It then stops waiting for those blocks, and forgets that it had reached them. A block that a node holds is never given up.
- **Test.** `operators_who_accept_the_loss_get_past_blocks_that_are_gone_and_are_told_which`, in `sim/tests/nodes/recoveries/losses.rs`, and `a_block_that_was_given_up_does_not_hide_the_one_in_its_place`.
- **Cost.** None. `devnet recover` does not give up such blocks by itself.
