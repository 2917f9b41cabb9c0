# One damaged vote journal blocked every word, and a recovery

**Found by** a model, testing 0.9.0 from outside. It traced seeds `everything` 9910086 and `envelopes` 9920037 (L20) to the same loop.

**How it showed.** After a power cut, three validators were truly vouched for, and one bit of the fourth's journal was damaged. No block came, and the fourth panicked again and again. Where a recovery needed it, it panicked while it waited for that too.

**Cause.** Two waits formed a circle. Since 9129318a a word waits for every validator's answer, which keeps f + 1 false words from forking the chain. A validator whose consensus could not start gave no answer, and kept its storage until the chain moved, so that a shared bug cannot make all discard theirs.

**Fix.** Both waits stay. While it stays out of consensus, a validator answers roll calls as one without a mark, with its last seal and whatever it can read of its journal. So does one whose disk is full. Reading the record now reports damage, and only a failing disk panics.
A validator looks before it joins. If the record is damaged, it says so in `node ready` and to `node vouch`, testifies as not intact for as long as the chain stands, and discards the record once the chain moves or a new term begins.
`signer/src/argument.md` draws who waits for whom.

**Tests.** `true_words_resume_a_chain_beside_a_damaged_vote_record`, `true_words_resume_a_chain_beside_a_validator_whose_consensus_keeps_failing`, and for the seeds `a_recovery_that_needs_a_validator_with_a_damaged_vote_record_and_no_mark_goes_through`.
The earlier fixes' cases stay as `a_quorums_false_word_forks_nothing_while_no_later_block_is_in_reach` and `a_failure_of_consensus_on_every_validator_makes_none_discard_its_storage`. `a_validator_with_a_damaged_vote_record_still_exposes_false_words` joins them.

**Cost.** A start reads the journal twice. Damaged blocks in consensus storage still take two panics, since only the library reads those. A validator on a full disk answers from its history alone, so it cannot expose a false word by a vote for a block that it never applied.
