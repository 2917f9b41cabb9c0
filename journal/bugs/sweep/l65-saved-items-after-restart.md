# `saved_items` was lower after a restart (no bug found)

**Found by** [a run on 60 machines](../../runs/trial-of-the-promises-on-60-machines-for-0.9.0.md#rule-19), as L65.

**What showed.** The count fell by up to 26 in 10 million after a restart. And five validators with `staging_gib = 0` each showed 35,218 saved items in a notice.

**What a test shows.** The count follows the ledger, which loses an item with each released hold. After each power cut it still equals `total_items`. A node with no room for the notice stages nothing until the block before H, as the manual says, and frees what it had.

**What is only likely.** Five equal counts look like the first piece of that last block, which still belongs to the notice. The run's record has no height for them, and the run was not repeated.

**Test.** `a_restart_leaves_no_more_items_unsaved_and_a_node_without_room_starts_one_block_before_h`. Nothing in the product changed.
