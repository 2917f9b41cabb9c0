# A word waited for a stopped home while it became untrue

- **Found by** a model, by reading, and shown by two unit tests.
- **How it showed.** A word still counted after a copy of the home had voted elsewhere. And a command reported success in a memory folder that the node never read.
- **Cause.** A word could wait in a file. There were three ways to pass one.
- **Fix.** One way is left: the command signs the word for the running process. For a stopped home it refuses, unless the witness has the mark anyway. `devnet up --vouch` starts the nodes and then vouches.
- **Test.** `test_no_word_is_left_for_a_stopped_home`.
- **Cost.** Operators start the node first, and the command must reach its API. Scripts that vouched for a stopped home were run as copies that start it first.
- **Way not taken.** Binding the word to what the witness holds. That cannot see a copy on another machine.
