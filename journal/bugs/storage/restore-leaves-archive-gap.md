# A restore left a gap that upstream could fill

Found by a model that wrote none of the code, on 0.7.0. The blocks between a follower's last and its new snapshot never reached the archive.

**Cause.** The archiver stepped over what its own node lacked.

**Fix.** A second task of the follower lists the archive's gaps, fetches their blocks from upstream, checks them against seals, and writes them as ordinary files. It finds by bisection where upstream's history begins, fills that part, and keeps asking for the rest. What stays is `archive_gap_blocks` in the status and metrics, with the alert `StepwiseArchiveGap`.

The node's own blocks do not wait for that, or a silent upstream node would fill its disk.

**Test.** `peers_fill_as_much_of_a_gap_as_they_have_and_the_rest_is_counted`.

**Cost.** Up to one more file in memory. While a gap stays, the archive is listed and upstream is asked every 10 s, or less often if a listing is slow.
