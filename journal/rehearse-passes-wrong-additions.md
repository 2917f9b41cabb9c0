# `rehearse` passes wrong data that only the new code has

Known from earlier trials. `marrow-v3-half` counts some holds twice, and passed: the old code has no counts to compare them with.

**Fixed for counts.** When a fold adds the query `hold_counts`, each account's answer is held against its own rows. The test is `counts_that_a_fold_adds_must_match_its_rows`. It costs one more export of each account.

**Open for the rest.** Any other added field, call or query has nothing to be compared with, and only its author's tests can tell whether it is right. The report lists added fields.
Failing until each is accepted would check no value, and would fail every right upgrade that adds one. `known_issue_what_only_the_new_code_gives_is_not_checked` shows it.
