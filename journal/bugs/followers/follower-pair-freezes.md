# Two followers that listed each other froze

**Found by** a model that wrote none of the code.

**How it showed.** Each listed the other and a validator. After the validator had been out of reach for a moment, both stood still until they were stale, though it was back.

**Cause.** Peers are asked in the order of their recent failures, and one follower's "I have nothing later" ended the question. The tip came from whoever answered first, which was the nearer follower.
So the validator was never asked again, and never lost its mark.

**Fix.** A follower with several upstream nodes asks each for its tip once a block, and seeks blocks on all of them up to the highest. A node that lacked what another gave is asked after that one from then on.

**Test.** `two_followers_that_list_each_other_keep_up_with_a_validator_that_was_away`, in `crates/testing/sim/tests/nodes/followers.rs`. It passed on the faulty code until the validator was made the slower to answer.

**Cost.** Two small requests and one check of a seal, for each upstream node and block.

**Not chosen.** Waiting for every upstream node at each poll: a silent one would hold up every payment by 5 s.
