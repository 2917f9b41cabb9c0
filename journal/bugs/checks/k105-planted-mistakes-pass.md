# Planted mistakes passed every check (K105, K109)

**Found** by a model, in [the second trial of authoring](../../runs/second-trial-of-authoring.md). Two of six could be found without the author's intent.

| Mistake | Cause | Fix |
|---|---|---|
| A payment to the same account would create money | The review made that call, and took the host's refusal for the rules' own | It fails with `call.NAME-unbalanced` |
| A query traps once a limit is below what was used | No query followed a varied call | Each example's call is made in every example's ledger with a number at 1. The queries about each changed account follow |

**Tests.** `a_call_that_the_host_would_fail_is_found` and `a_query_that_traps_once_a_limit_is_lowered_is_found`, which failed before. They plant the same mistakes in smaller rules.

## What no check can find

**A new rule (K105).** Take rules that ignore a cap above some size, with examples that have only small caps. One author meant that, and another did not. Both hand in the same module and the same file, and need opposite verdicts.
That is [a stated limit](../../../docs/concepts/limits.md#for-upgrades), and `a_new_rule_that_is_wrong_is_found_only_where_an_example_goes` has those rules.

**A merge (K109).** A conversion gave 10 for 100, and the field is now 15. If a call added 5, it must become 105. If a call set it, it must stay. The three versions are the same, and nothing but the module says what a call means.
`a_field_that_a_call_may_have_set_to_its_wrong_value_is_not_overwritten` has [such a pair](../corrections/field-set-to-its-wrong-value.md). Money, invariants and every other field of a merged record are checked, so a wrong count fails: `a_module_that_would_subtract_it_twice_is_refused_and_fails_the_audit`.

The reports list both as not covered.
