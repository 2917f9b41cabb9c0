# Any member can own the treasury of `marrow-jobs` (open)

**Found** by a model that followed the manual as a bank's developer. It enacted the example without the account `treasury`, opened that account as an ordinary member, and got every bank's fees.

**Cause.** The example names the account by its id, and not its owner. `rehearse` fails while the account is missing, but nothing checks whose it is.

**Not done.** Only the operators should be able to name the account that collects. That needs a new call, and the simulation's workload and books would have to make it in place of a member's `open`.

**Test.** `known_issue_no_member_can_make_the_treasury_its_own`.
