# A stored announcement overrode a corrected `[peers]` for ever

**Found by** a model that wrote none of the code. It came with [the storing of announcements](moved-validators-cannot-meet.md).

**How it showed.** Four validators had announced addresses. They later went elsewhere, dropped `address`, and corrected each other under `[peers]`. None had a peer after 90 s.

**Cause.** An announced address always came first, and a restart no longer forgot it.

**Fix.** While a peer is not connected, a validator tries its announced address and its given one in turns. A link that is up is left alone. The given address may also be the one on chain, for a validator that was added again.

**Test.** `corrected_peers_are_found_though_older_addresses_were_announced`, in `crates/testing/sim/tests/nodes/moves.rs`. On real processes the chain resumed after 15 s.

**Cost.** The corrected address is first tried 12 s after each start. A mover that stays away is dialed at its old address half of the time.

**Not chosen.** Letting an edited entry win needs a record of the former settings, and is wrong if the edit is the older of the two.
