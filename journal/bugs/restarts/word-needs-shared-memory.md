# `node vouch` failed unless it shared the memory folder of its node

- **Found by** the reboot test of `test_containers.py`, after [words were tied to one run](word-passes-to-restored-backup.md). No release had it.
- **Cause.** The word travelled as a file in the machine's memory. With a remote witness, the command had never needed the node's folder, so it could run in another container.
- **Fix.** With a remote witness, the command signs the word for the node's present run, and sends it to the node, which takes it once. With a local one the file stays, since it also proves that both use one witness.
- **Tests.** That one, unchanged, and `with_a_remote_witness_a_word_needs_no_shared_memory_and_cannot_be_replayed`.
- **Cost.** One more message of `POST /v1/witness`.
