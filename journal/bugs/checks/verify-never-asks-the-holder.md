# `verify` called blocks gone that one of many named nodes held

Found by a model that wrote none of the code, on real processes, in 24 of 24 audits with 60 URLs. With 12 URLs all passed.

**How it showed.** Only one named node had the whole history. `verify` exited with 1, and said to ask an archive.

**Cause.** A search for a block ended once 16 peers, or over a third of them, had said that it was pruned.

**Fix.** Every node that was named by its URL is asked, by a command or by a follower. A validator still stops there, since it can sync a state instead.

**Test.** `the_one_archive_among_sixty_named_nodes_is_found`.

**Cost.** Each question about an old block goes to half of the named nodes on average.
