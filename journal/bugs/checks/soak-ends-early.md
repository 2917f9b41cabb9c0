# `chaos --soak` passed a migration far shorter than asked

**Found by** a model that wrote none of the code.

**How it showed.** `--soak 5000` on 100 accounts exited with 0 after 366 blocks and 6 faults.

**Cause.** A block sweeps at least one item, so a small ledger ran out. Nothing compared the length with what was asked.

**Fix.** A ledger with fewer items than blocks is refused before the nodes start. A soak that still ends before three quarters of its blocks is void, and exits with 4.

**Tests.** `a_soak_needs_an_item_for_each_block` and `a_soak_that_ends_far_too_early_is_void`, in `crates/testing/lab/src/chaos`.
