# Removed founders under `[peers]` kept a validator from fetching the state

**Found by** a model that wrote none of the code.

**How it showed.** A founder was off while the other three were replaced, and its next block was pruned. It needed three of six peers to say so, where two ran.

**Cause.** Witnesses were a third of all sources, which include every configured peer.

**Fix.** Among validators, witnesses are more than a third of the latest term, and only its members' words count. Others are still asked for what they can prove. Peers that have left and are off no longer make an offered state look rare.

**Test.** `founders_that_have_left_do_not_keep_a_validator_from_fetching_the_state`, in `crates/testing/sim/tests/nodes/rosters.rs`.

**Cost.** None.
