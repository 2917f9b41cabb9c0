# The raise waited for ever, or stopped payments unasked (L10, L24)

**Found** by models while 0.9.0 was built, and stated as limits.

**A validator that is always away** kept the chain on its old protocol, with that protocol's faults. Each voter now waits for an absent validator only until it has run for a day without seeing that one on an older release. One whose last advert had `keep_protocol` holds the raise back for as long as the voter runs. The test is `a_validator_that_is_away_holds_a_raise_back_for_a_day_and_one_that_keeps_the_protocol_for_good`.
The cost is that such a validator stops if it comes back with an older release, until it is updated. A voter's restart begins the day again, and forgets an absent validator's `keep_protocol`.

**Under a module whose totals cannot be checked,** the raise suspended all members' calls. [That was chosen](../../decisions/protocol-raises-itself.md) over no raise at all, which would have kept every old fault. The option that was missed is to go part of the way. Such a chain now raises itself to protocol 5, which ends K30, K31, K88 and K96 and lets the operators replace the module. It then goes on to the newest. The test is `stored_networks_take_the_newest_protocol_by_themselves_and_hold_calls_only_under_an_unchecked_module`.

**What cannot be fixed.** Until that module is replaced, it can create money (K90): its sound `issue` and a faulty payment look alike, so either both run or no payment does. Old rules hold until the raise, since blocks under them are frozen. A follower of 0.8.0 cannot read a raise, and no later release can change what it then logs.
