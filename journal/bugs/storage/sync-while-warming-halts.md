# A state sync that began while the node warmed its caches halted it

Found by a model that wrote none of the code, on real processes. It was left over from [an earlier fix](sync-keeps-old-state-open.md).

- **How it showed.** On a disk without room for two states, a node halted with "in use by another writer". It started again after 2 s, and lost nothing.
- **Cause.** The warming still held the old store, and with it the folder's lock. Any other reader would have done the same.
- **Fix.** The download waits, and tries again.
- **Test.** `a_download_waits_for_a_reader_of_the_state_that_it_has_removed`, which failed without it.
- **Cost.** The sync begins only once the reader has ended.
