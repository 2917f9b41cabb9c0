# A word for a running node of 0.7.0 failed with an obscure error

- **Found by** a model, by reading.
- **Cause.** 0.7.0 cannot decode the request of `node vouch` or `node release --last-witness-is-gone`, and the command passed on the decoder's complaint.
- **Fix.** The command says to restart the node with its own release. It does not fall back to 0.7.0's way, whose word can pass to a backup.
- **Test.** `a_word_for_a_node_that_cannot_read_it_names_the_remedy`.
