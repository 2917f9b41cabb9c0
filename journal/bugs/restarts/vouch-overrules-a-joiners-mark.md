# A word made a rejoined backup's record intact (K21)

Found by a model, testing from outside on real processes.

- **How it showed.** After a false word, a recovery dropped a final payment with no `--accept-loss`.
- **Cause.** The word replaced the mark's floor, and certificates that the home had only heard covered the vote that peers showed.
- **Fix.** No word changes the stored gap. A vote to finalize that a peer shows is compared with the mark's own.
- **Test.** `a_word_frees_a_joiner_to_vote_but_does_not_make_its_record_intact`, and `certificates_that_a_home_only_heard_do_not_cover_a_vote_to_finalize_that_a_peer_shows`.
- **Cost.** A joiner that was truly the latest is not intact either, until a block past its gap is final.
