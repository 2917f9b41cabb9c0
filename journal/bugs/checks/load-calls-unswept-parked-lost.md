# `load` called a transaction lost that waited for an unswept, failing item

**Found by** a model that wrote none of the code, with a faulty module and a slow sweep.

**How it showed.** The release of a hold failed `finality`, though the node answered `parked` for that hold.

**Cause.** `load` asked about the items of late transactions only once the chain had counted a parked item, and only the sweep counts them.

**Fix.** It asks whenever a migration is open. The judge's rule is unchanged: a node must have said `parked`.

**Cost.** One more request for each block of a migration, and reads for late transactions. While the chain lists nothing, a block gets 64 of those at most, for the oldest transactions.
So a call that has more waiting items ahead of it until it expires is still reported as lost. [A later fix](load-behind-misses-parked.md) reads each item only once.

**Test.** `a_failing_item_is_found_before_the_sweep_has_parked_any`, in `crates/testing/lab/src/load/parked.rs`.
