# `swept` rose by more than the ceiling (no bug)

**Seen** once by a model: in a fold under a ceiling of 150 items, `swept` rose by 2,591 in one block.

**Cause.** A large account stays in the old layout until its job ends, and all its items are counted then. Each block's work keeps the ceiling.

**Test.** `a_large_account_keeps_a_ceiling_on_items_and_is_counted_at_its_end`.
