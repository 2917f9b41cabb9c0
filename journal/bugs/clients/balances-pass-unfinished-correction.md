Kind: Wrong (minor). Promise: FEED2 and MIRR1, whose opening balances come from this command. It takes a wrong conversion, and a snapshot from between `correction propose` and the end of `correction send`. (open)

**Found** by a model, testing 0.7.0 from outside. It has no fix and no test yet.

`export` refuses that snapshot ("the snapshot has wrong records"). `snapshot balances --owner` exits with 0, warns of nothing, and lists 9 of the member's 10 accounts. No mirror was run on the file.
CONTROL=1 takes the snapshot after `send`, and holds. It is a relative of `mirror-misses-payments-until-correction`, with another cause.

Cause (read): crates/tools/cli/src/snapshot/balances.rs never calls `Uncorrected::check`, as `export`, `migrate` and `genesis from-snapshot` do.
Fix to try: call it, with `--skip-correction`.
Broke in 1 of 1 runs.
