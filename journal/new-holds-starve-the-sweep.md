# New holds keep a migration with a low ceiling from ending (open)

**Found by** a model that wrote none of the code, in two runs of two.

**How it shows.** Under a ceiling of 50 items a block, one member placed 60 holds a block. The sweep converted nothing for 190 blocks, and ended once the holds stopped. No answer was wrong, and payments flowed. `status` called it a bug to report.

**Cause.** The ceiling counts every item that the cursor passes, so the cursor never reached the end of that account. There is no ceiling by default, and the one that `rehearse` proposes is in steps.

**What changed.** The notice and the alert now name the ceiling, and `upgrade pace` cures it.

**Why the rule stays.** Protocol 3 could let stretches with no old item go uncounted. That was designed, and not built. Traffic converts items ahead of the cursor, so a ceiling would no longer set how long a migration takes, which the drill and `chaos --soak` rely on.
Counting only items that were made after H would serve both, but an item does not store when it was made.

**Test.** `known_issue_a_migration_ends_though_calls_add_more_items_than_its_ceiling`, in `crates/engine/tests/engine/blocks.rs`.
