# The search for an expired payment could read an old home's blocks

**Found by** reading, by a model that wrote none of the code. It was shown on mock nodes only.

**How it showed.** A home on a branch that was given up still gives its blocks' results, so that members can see what was lost. Behind a balancing proxy, a live node can give the height and that home the block.
Both clients then called a payment expired that had run on the live branch.

**Fix.** The answer says `stale` unless the node serves, and both clients then ask again. A refusal was not chosen: the results of a stopped chain must stay readable.

**Tests.** `test_an_old_homes_block_does_not_show_that_a_payment_never_ran`, in `tests/test_paying.py` and `clients/python/tests`. `crates/tools/cli/tests/api.rs` checks the field.

**Not covered.** A node of 0.5.0 lacks the field.
