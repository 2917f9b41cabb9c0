# A recovery never began if a follower was one to three blocks ahead

**Found by** a model that wrote none of the code, in three runs of three.

**How it showed.** The follower's snapshot was restored into one home, as the manual says. The other validators never took that state, so `recover draft` exited with 3 for good. Their logs pointed to `--accept-loss`, for blocks that two running nodes held.

**Cause.** A restored home has a state and no blocks. Within three blocks of the tip, [its word that they are gone did not count](one-upstream-erases-follower.md) against peers that might be about to store them. On a stopped chain they never do.

**Fix.** Such peers get the 30 s that silent ones get. The block must still be final by a seal, and over a third of the peers must lack it. That also covers two restored homes of seven.

**Test.** `a_final_block_near_the_tip_is_lost_once_no_peer_has_come_to_hold_it`, in `crates/node/chain/tests/chain/blocks.rs`, which failed before. The finder's script holds with gaps of 1 and 3, and so does its control.

**Cost.** Such a recovery waits 30 s.
