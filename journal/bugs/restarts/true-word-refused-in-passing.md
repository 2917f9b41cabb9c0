# `node vouch` refused a true word while the node applied its last block

- **Found by** `a_true_word_counts_although_the_only_holder_of_the_last_block_is_off`, once the simulator [ran the real command](../../decisions/real-custody-in-the-simulator.md). The chain stayed stopped.
- **Cause.** A follower shows a restarted validator the seal of the block that it last voted for. The node holds a word back until it has applied that block, which takes about two block times. The command took that wait for a refusal, and withdrew the word.
- **Fix.** A word that is only held back gets four block times.
- **Cost.** A word for a backup is refused that much later.
- **Test.** The same one.
