# After two false words a recovery said that nothing was lost

**Found by** a model, testing 0.9.0 from outside. It had been row L2, from reading.

**How it showed.** Three of four validators finalized a payment. After a power cut one of them stayed off, and two were vouched for on backups. The draft said "no final one is lost", and the payment was gone. When its holder returned, it alone halted, as an "old home".

**Cause.** There were three.

- 9129318a made a word wait for a voter, so that f + 1 false words cannot fork the chain. It let such a mark make its record intact on purpose, so that one dead machine does not force an accepted loss. But the same flag fed the proof.
- The wait ended in any term that a recovery began, even one from long before the word.
- e8d80f89 let an earlier term's seal count unless a later recovery ends below it, so that an abandoned branch stops nobody. It did not ask whether that recovery had accepted a loss. The holder made the same mistake about itself, and hung up on its peers.

**Fix.** A testimony says whether it rests on a word. Such a record still avoids an accepted loss, but proves nothing, so the verdict is `unproven`. The home notes that it took the recovery on a word, so that a second draft proves no more. Only a recovery that names the process ends the wait.
`Recovery::gives_up` is now the one test of whether a block was given up. Any other block that is left out is a fork, on both sides.

**Rejected.** Calling the record not intact would make every such recovery a loss, with a new branch and nonce tags. Signing it into the basis as not intact would switch off the check that a quorum may have gone on.

**Tests.** `no_draft_proves_anything_by_unchecked_words_however_often_it_is_made` and `the_holder_of_a_block_that_a_recovery_left_out_halts_the_chain_unless_the_loss_was_accepted`. The earlier fixes' cases stay as `a_true_word_counts_although_the_only_holder_of_the_last_block_is_off` and `a_seal_of_an_abandoned_branch_stops_nobody`.

**Cost.** A recovery on unchecked words needs `--accept-loss` at `sign`. Operators who give it can still lose the block, but are told, and its holder halts the chain. If a validator with such a word restarts between the draft and its first block, they may have to draft again.

The tester's random campaign, `comeback9.py`, signs a recovery on true but unchecked words without `--accept-loss`, and so now ends as void at that step. It was run from a copy that gives the flag to `recover sign` alone, and still demands that the recovery admits no loss.

**Beside 0.9.0.** A tester's `old-validators-words-prove-no-loss` showed the same loss with nodes of 0.9.0, whose silence was read as a checked record, and with that release's command, which ignores the field. Silence now counts as a word. A node also reports such a record in the field that the old command leaves out of its proof. Test: `a_node_that_cannot_tell_how_its_record_was_checked_proves_nothing`.
