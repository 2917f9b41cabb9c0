# No fault: `load` was said to pass a node that skipped blocks or never caught up

A model took this from [the review of 0.5.0](../../runs/review-of-0.5.md), and did not reproduce it. 0.6.0 had fixed it.

`what_could_not_be_checked_shows` removes a node's last blocks from a record. Without a fault that explains them the run fails `budget`, and with silence as the only excuse it fails `coverage`.
`a_node_that_does_not_show_the_last_block_fails_the_run_unless_it_is_down_on_purpose` covers a node that never catches up.
