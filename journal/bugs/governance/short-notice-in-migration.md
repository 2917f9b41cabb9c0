# Changes of roster and protocol got a repair's short notice

Found by a model that wrote none of the code. It was found by reading: during a migration they needed 20 blocks of notice in place of 600.

**Cause.** All changes shared one function for their deadline.

**Fix.** Under protocol 3 only new code gets the short notice. `/v1/upgrade` gives the other as `change_notice_blocks`.

**Under protocol 2.** The drafting commands refuse the short notice.

**Test.** `in_a_migration_only_new_code_gets_the_notice_of_a_repair` in `engine/tests/engine/brakes.rs`.

**Cost.** Replacing a validator in a migration takes the full notice.
