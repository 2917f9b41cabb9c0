# The first payment on an account in a fold pays to read its entries (open)

**Found** by models, testing 0.9.0 on Marrow's own data. A transfer between two old accounts of 7 KB weighed 13 standard ones. Since it [no longer moves their entries](../budget/fold-leaves-payments-a-third-of-the-room.md), it weighs about 5.

- The standard traffic soon fits, since its busy accounts are folded once. Traffic that meets only old accounts needs five times its rate as capacity.
- A batch between a few large accounts outweighs every block, gets a 202, and expires on an idle chain.
- Each leader runs such a call again before it leaves it out, so 16 of them used up every leader's time.

`rehearse` fails an upgrade in whose migration payments queue, and the status names the weight.

**To try.** [A header that is known without the entries](../../decisions/amended-headers.md#what-stands-in-the-way).

**Test.** `a_transfer_in_a_fold_leaves_room_for_the_standard_traffic` is expected to fail.
