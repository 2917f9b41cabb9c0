# `vouch` succeeded for images while a follower held later blocks

**How it showed.** All validators booted images, and operators vouched for them while a follower with later blocks ran. The command succeeded, and in one run of four the chain forked and halted.
It also exited with 0 on a running home whose word the node had ignored.

**Cause.** A shown seal kept a node from serving, but the signer never heard of it. And the command saw only the mark, which looks the same after a word that was ignored.

**Fix.** A word that no mark can check waits while the node lacks a block that it was shown, and for three block times after a start, so that a word given to a stopped node meets the follower too.
`/v1/node` gives `vouch_refusal`, on which the command takes the word back and fails.

The node defers the word and does not drop it, because a home that is the latest may be a few blocks behind after a power cut, and its operator should not have to come back.

**Limit.** A follower that is off, or whose upstream nodes are all off, stops the fork only when it is next heard.

**Tests.** `no_word_for_an_image_counts_while_a_running_follower_holds_later_blocks` and `test_vouching_for_a_running_backup_fails_if_its_witness_or_a_follower_knows_better`.
