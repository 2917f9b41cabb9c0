# What 0.7.0 weakened in CI, and the bugs that this hid

This goes with [the list of tests](restored-tests.md).

**Row 13 is restored.** The Python client's run through two upgrades also has a case with the default settings and three nodes.

| Change to CI | State |
|---|---|
| Tests' homes are in memory | **Restored only for [the networks of released data](../decisions/ci-in-lanes.md)** on a large machine. It hid the flush below |
| Six networks of the Rust tests at once, down from 13 | **Not restored.** Lapses and late waking, which more load had shown, are fixed or have tests of their own |
| No test of real processes judges the budget | **Not restored.** Such a test depends on the machine. `.ci/budget` still has no fault, and CI does not run it |
| Two threads for each library test | **Not restored.** It is not known to hide a bug |
| The Rust harness turns tokens off | **Not restored.** `test_a_rebuilt_home_takes_the_token_that_its_followers_have` covers the bug that it hid |

| Bug | State |
|---|---|
| A starting node flushes its whole filesystem | [Open](../bugs/operations/start-flushes-whole-filesystem.md) |
| `devnet upgrade` lapses | [Fixed](../bugs/checks/k162-devnet-upgrade-lapses.md) |
| `status` fails behind a balancer | [Fixed](../bugs/clients/status-behind-a-balancer.md) |
| 113% of the budget at a return | Open: `known_issue_a_validator_that_has_just_caught_up_keeps_its_budget` has the deleted limit of 75% |
