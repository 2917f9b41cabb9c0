# `rehearse` passed wrong data that only the new code has

Known from earlier trials. `marrow-v3-half` counts some holds twice, and passed: the old code has no counts to compare them with. So did the guide's `counter` with any mistake in its count.

**Cause.** The only evidence was the old code's answer to the same question.

**Fix.** There is other evidence for some additions:

| Added | Is held against | Test |
|---|---|---|
| The query `hold_counts` | The account's own rows | `counts_that_a_fold_adds_must_match_its_rows` |
| A field of an account or a hold | Its value if the same calls run on the old code, and the conversion comes after them. A count or a sum is written twice, in the conversion and in the rules, and each checks the other | `test_an_added_count_that_is_wrong_fails_its_rehearsal`, `an_added_field_must_be_the_same_whether_calls_precede_or_follow_the_upgrade` |
| The query `currency` | What the old amounts meant: cents, with no issuer | `the_first_answer_about_the_original_currency_must_describe_cents` |

Every other added call, query and field is named in the report as not covered. The SDK's refusal of an unknown name lists the known ones.

**Cost.** One more export of each account in a fold, and two more queries for each account that a compared call names. A field that rightly starts at H, such as today's spending, needs `--accept account.FIELD-diverges`.

## What no tool can check

Take two authors who add a field `tier`, which nothing else reads. One wants it to be 1, and writes 1. The other wants 2, and writes 1 by mistake. They hand in the same module and the same snapshot,
and those are all that a tool sees. So it gives both the same verdict, and one verdict is wrong. The same holds for a new call or query. Only a statement of intent tells them apart, and that is what the author's tests are.
Failing both would check no value, and would fail every right upgrade that adds anything.

Modules now carry that statement, and [the tools require and run it](../../decisions/checks-know-a-networks-rules.md). `an_added_call_that_is_not_what_its_author_meant_fails` shows it.
