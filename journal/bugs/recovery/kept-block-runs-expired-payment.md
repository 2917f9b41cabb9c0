# A kept block ran a payment that had expired (K29)

Found by a model, testing from outside on real processes.

- **How it showed.** One survivor had voted for a block that the lost validators gave up. The recovery ran it, and the member paid twice.
- **Cause.** A draft kept the highest vote's branch even if a rival could have been final.
- **Fix.** It keeps transactions only if more than f records are intact, more than f validators voted for the block in one view, or somebody has its certificate.
- **Test.** `a_draft_runs_no_transaction_of_a_block_that_a_rival_may_have_replaced`.
- **Cost.** No survivor can tell such a block from one that was final on the lost disks, so that one is now given up too. It lies within the loss that the operators accept, and members make its payments again.

This reverses the choice in [kept-rival.md](kept-rival.md). The script was run as a copy whose recovery first runs `node release --last-witness-is-gone`.
