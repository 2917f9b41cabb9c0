# The archive never fetched the blocks between two gaps of its upstream

**Found by** a model that wrote none of the code, on real processes. Upstream had synced its state twice, and still served a payment's block from between. The follower said that no peer gave it.

**Cause.** The archiver bisected, as if each peer held one run of blocks.

**Fix.** It also asks the peers where their next run begins, with the new `Request::NextHeld`. They count files that were set aside, and both kinds of archive. Blocks that cannot be fetched with a seal no longer hide the runs after them.

**Test.** `peers_give_the_blocks_between_gaps_of_their_own`, in `crates/node/chain/tests/chain/history_archive.rs`.

**Cost.** A new request, and two more small questions to each peer for each gap. Peers of 0.7.0 refuse it, and are still bisected. A peer that names false heights can slow the filling of a gap.
