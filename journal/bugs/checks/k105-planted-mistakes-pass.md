# Planted mistakes passed every check (K105, K109)

**Found** by a model, in [the second trial of authoring](../../decisions/second-trial-of-authoring.md). Two of six could be found without the author's intent.

| Mistake | Cause | Fix |
|---|---|---|
| A payment to the same account would create money | The review made that call, and took the host's refusal for the rules' own | It fails with `call.NAME-unbalanced` |
| A query traps once a limit is below what was used | No query followed a varied call | Each example's call is made in every example's ledger with a number at 1. The queries about each changed account follow |

**Tests.** `a_call_that_the_host_would_fail_is_found` and `a_query_that_traps_once_a_limit_is_lowered_is_found`, which failed before. They plant the same mistakes in smaller rules.

**Still open.** A new rule that is wrong only where no example goes is also the right code for another intent, so no tool can refuse it. The same holds for a correction's merge of a field that calls may have set or counted (K109).
The reports list both as not covered. `known_issue_a_new_rule_that_is_wrong_where_no_example_goes_is_found` shows the first.
