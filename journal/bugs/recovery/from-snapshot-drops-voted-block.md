# A successor chain dropped a block that a named node held

Found by a model that wrote none of the code.

- **How it showed.** A survivor had voted to finalize a block that was final on the lost disks. `genesis from-snapshot` exited 0 without it.
- **Cause.** It read neither the testimonies' blocks nor whether their records were intact, and only remarked on it when no node was named.
- **Fix.** It judges as `recover draft` does, and runs the kept blocks on the snapshot. Refusing would have left only `--accept-loss`, which loses the payment. Their outcomes go into `kept-results.json`, or members would pay again. `--accept-loss` does not pass a node that has yet to settle.
- **Test.** `a_block_that_a_survivor_voted_for_is_kept_and_only_enough_intact_records_rule_out_more`, in `cli/src/offline/successor.rs`, and `the_next_block_runs_on_a_snapshot_and_leaves_its_folder_alone`.
- **Cost.** It waits 15 s for the chain to count as stopped. With at most f intact records, or no node, it needs `--accept-loss`: the page's exercise therefore loses two disks, not three.
