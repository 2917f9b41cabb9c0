# A repeated `upgrade member-keys` revived a revoked key

**Found** by a model, testing 0.7.0 from outside. The fourth operator's command opened a second motion. The member rotated its keys, two operators repeated the command, and the revoked key paid again.

**Cause.** Drafting never took a decision on a member's keys for done.

**Fix.** The command looks through every decision, as `upgrade call` does. If one has set these keys and they still stand, it reports that. If they have changed since, it refuses without `--again-after`.
Its twin, `upgrade remove-members`, looked at the last 16 decisions only, and a later repeat exited with 1. It looks at all now.

**Tests.** `test_a_repeated_rescue_brings_no_revoked_key_back` and `test_a_removal_is_safe_to_repeat_although_the_listed_decisions_are_all_later`.

**Cost.** Both commands read each past decision. A second motion that 0.7.0's command has opened stays open until it expires.
