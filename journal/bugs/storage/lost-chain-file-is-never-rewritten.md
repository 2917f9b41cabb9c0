# A lost chain file made a whole archive unrestorable

**Found by** a model, on real processes. It removed a bucket's oldest object after a change of validators. The follower noticed nothing, and `restore --archive` refused.

**Cause.** A follower wrote only the chain file of its own epoch.

**Fix.** Each survey finds the chain files that the files of blocks name, by bisection, and writes those that are missing. It logs a damaged one, which it may not replace until the operator has removed it.

**Test.** `every_lost_chain_file_is_written_again`.

**Cost.** Every ten minutes, about 20 reads of an index for each epoch.
