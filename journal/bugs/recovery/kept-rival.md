# A loss named too few heights when it kept a block that never became final

Found by a model that wrote none of the code, on real processes, in three runs of three.

- **How it showed.** The one survivor had voted to finalize a block that the others gave up for another. The recovery kept it, and named only later heights as at stake. Confirmed payments vanished below those, and a reader that obeyed the feed kept wrong books.
- **Cause.** A kept block is the final one only if more than f records are intact. The loss and the feed counted from the last kept block in any case.
- **Fix.** Both count from the last final block, and so does `genesis from-snapshot`.
- **Tests.** `a_draft_keeps_the_branch_of_the_highest_vote_and_says_when_payments_may_be_lost`, which had expected the wrong height, as had the feed's part of `operators_recover_a_chain_by_hand_only_with_enough_signatures_and_open_eyes`, and `a_cursor_that_has_read_at_the_height_of_a_kept_block_is_sent_back_before_it`.
- **Cost.** A reader may undo a kept block and apply it again.

Such a block can also run a transaction that had expired in the lost blocks, so that its sender had signed another. That follows from reading, and was not run. No node can tell the block from a final one, and dropping it could lose final payments.
The second transaction is void, so the chain pays once. The manual now has members look for every transaction of a payment before they make it again.
