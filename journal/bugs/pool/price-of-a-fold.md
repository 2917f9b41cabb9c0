# A payment in a fold pays to move its accounts' entries (open)

**Found** by models, testing 0.9.0 on Marrow's own data. A transfer between two old accounts of 7 KB weighs 13 standard ones, even if both are staged.

- Blocks carry a third of the standard traffic while the fold lasts, and payments waited for up to 117 s.
- A batch between a few large accounts outweighs every block, gets a 202, and expires on an idle chain.
- Each leader runs such a call again before it leaves it out, so 16 of them used up every leader's time.

`rehearse` now fails an upgrade in whose migration payments queue, and the status names the weight.

**To try.** A call adopts the staged account, or converts only the header.

**Test.** `a_transfer_in_a_fold_leaves_room_for_the_standard_traffic` is expected to fail.
