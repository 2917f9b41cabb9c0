# A call that takes from a pot could have no example (K113, K114)

**Found** by models, in [two](../../runs/newcomer-author.md) [trials](../../runs/second-trial-of-authoring.md) of authoring.

| Finding | Verdict |
|---|---|
| `runtime check --accept` printed `PROBLEM` and exited with 0 | Fixed. It prints `accepted`: `test_an_accepted_kind_is_not_printed_as_a_problem` |
| An `-unstated` kind in `changes.accept` was shown as accepted, and failed | Fixed. The comparison says that it does not count |
| An irrelevant invariant lifted the demand for an example | Not reproduced: `an_invariant_that_leaves_a_value_open_stands_in_for_no_example`. By reading, that invariant only ruled out a start from another value than 0 |
| Examples started with empty pots, so a call that takes from one needed `--accept` | Fixed. A row fills a pot, a gift adds to it, and a call empties it: `an_example_can_start_with_money_in_a_pot`, `a_call_takes_the_money_of_a_pot_once` |
| `cargo test` passed a missing example that `runtime check` demands | Fixed, since every call can now have one: `test_cargo_test_demands_a_missing_example`. Only the examples of errors are left to `runtime check`, since the build finds those in the module |
