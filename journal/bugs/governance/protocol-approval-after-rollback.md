# One approval stopped a validator that had just gone back to 0.4.0

Found by a model that wrote none of the code. The approval went on chain without `--leave-behind` while that validator was stopped, or just after.

**Cause.** Its advert stayed fresh while it was away.

**Fix.** An advert is forgotten when its connection ends.

**Under protocol 2.** The same, since no rule is involved.

**Test.** `a_peer_that_is_away_or_silent_does_not_count` in `node/src/pool/messages/adverts.rs`. It replaces a test that demanded the opposite.

**Cost.** A validator that is away blocks the motion, short of `--leave-behind`.
