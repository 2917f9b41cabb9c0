# A power cut took away statements that had been given (also K53)

A model found it, testing 0.7.0 from outside.

**Cause.** The index was never synced, and pruning did not wait for it.

**Fix.** Each block is synced before any reader sees it. Pruning keeps the blocks that the index has yet to read, until the history takes half of its room on the disk.

**Test.** `pruning_waits_for_the_index_of_statements`. Only the script, on real ext4, checks the sync.

**Cost.** One sync for each block, on the indexer's thread.
