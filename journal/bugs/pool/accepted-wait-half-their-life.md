# In an overload, an accepted payment waits for half of its life (open)

**Found by** a model, testing 0.7.0 from outside. On 24 validators, 293 of 830 payments that got 202 waited for over five blocks, and some for 26.

**Cause.** A node asks only whether a member is behind at that node, and among many nodes it seldom is. So together they promise more than blocks hold. That may be what lost 340 payments on 60 machines (K119).

**Tried.** In a backlog, promise only a quarter of the node's part of two blocks, and backdate a promised call that is about to be late. In the model, 95% then took up to five blocks, not 26.
It is not in yet: built with other fixes, it left seed 7 of `migration` and seed 3 of `everything` failing, untraced. Reserves of a half and a third let queued payments expire after an outage.

**Test.** `known_issue_in_a_long_overload_accepted_calls_run_soon`.
