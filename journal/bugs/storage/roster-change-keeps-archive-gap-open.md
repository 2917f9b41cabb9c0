# After a change of validators, a gap in the archive stayed though a peer had its blocks

**Found by** a model that wrote none of the code, on real processes. The upstream node held the blocks, and had a later gap of its own.

**Cause.** Blocks of an ended epoch were taken only with every header up to its end, and no peer had those.

**Fix.** If the peers have pruned those headers, the archive takes the blocks by their seals. `archive check` and the follower's reads ask no more.

**Test.** `a_gap_in_an_ended_epoch_is_filled_though_no_peer_has_the_headers_up_to_its_end`.

**Cost.** An upstream node with a former quorum's keys can fill such a gap with a forgery, if no other upstream node gives the headers (K33). Nothing in reach tells the two apart, and refusing lost true blocks after ordinary faults.

**Closed since.** Such blocks now [wait apart until they are proven](../../decisions/unproven-blocks.md): `no_forgery_of_a_former_quorum_fills_a_gap`. Blocks that a recovery gave up stay out, since each seal is checked against the term of its height: `no_abandoned_block_fills_a_gap_in_an_ended_epoch`.
