# An older command blamed the node

**Found** by a model, testing 0.9.0 from outside (`old-command-cannot-brake-new-upgrade`). After the raise, 0.8.0's `upgrade status`, `hold` and `cancel` said that the node "does not answer like a Stepwise node", and the changelog had not asked for their update.

**Cause.** A motion's fields are signed, so a command rightly refuses one that it does not know. It did not say what that means.

**Fix.** The error names the command's release, and says to install the node's. Nothing can change 0.8.0's words, so the changelog says which machines to update. The script waits for protocol 6, and a copy waits for the newest.

**Test.** `an_answer_of_a_later_release_names_this_one`.
