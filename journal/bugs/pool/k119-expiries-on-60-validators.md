# 340 accepted payments expired on 60 validators

**Seen** once, [on 60 machines](../../runs/bad-day.md) with 1 s blocks, in an overload with no fault.

**Likely cause,** by reading. A node forwarded late accepted calls by their arrival, so a resent one could be in no window. Among over 50 validators, the node's own turn comes too late to save it.

**Fix.** Those calls [go by their expiry](accepted-wait-half-their-life.md), and take a leader's first places.

**Repeated** on 0.7.0, in one run of 60 validators on seven cores. Blocks held 500 calls, a third of the traffic. By the record of `load`, 7 accepted payments expired. They were not traced, and the pool's model lost none in such a run.

With the fix, one such run lost none. It was a third shorter, with 157,514 payments against 233,481, so it proves little by itself. Another ran out of time on busy cores, with no result.
On 60 whole simulated nodes with the fix, under twice the traffic that blocks hold, all 1,451 accepted calls ran within eight blocks.

**Tests.** `a_late_accepted_call_is_sent_before_those_that_expire_after_it` shows the cause. `nothing_accepted_expires_in_an_overload_of_60_validators` is that run, which takes too long for CI.
