# A follower never showed the notice `clocks`

- **Found by** a model, with a follower whose clock was an hour ahead.
- **Cause.** The notice needed a quorum's clocks, and a follower hears none.
- **Fix.** A follower that serves compares its wall clock with the last block's stamp plus its age. Blocks may arrive late, so a clock that is ahead also gets the time after which the node would be stale.
- **Test.** `a_follower_notices_a_clock_that_differs_from_the_stamps_but_not_a_late_block`.
