# `load` passed though three of its four URLs were dead

**Found by** a model that wrote none of the code, on real processes.

**How it showed.** It exited with 0, and said "one root at each height", having compared no two roots. Only notes named the nodes.

**Cause.** A node's silence excused the blocks around it, and a node that is always silent has no others.

**Fix.** Each named node must show the run's last block, or a later one. Headers are linked, so that covers the blocks which it skipped. `--down URL` exempts a node, and stands in the record and the report.
`roots_agree` is null unless two nodes showed the same height. Asking only that a node had answered once was rejected: one that dies in the first second is as unchecked.

**Tests.** `a_node_that_does_not_show_the_last_block_fails_the_run_unless_it_is_down_on_purpose`, `one_machines_word_that_a_node_is_down_does_not_excuse_anothers` and, on processes,
`a_node_that_never_answers_fails_the_run_unless_it_is_down_on_purpose`. `what_could_not_be_checked_shows` had demanded the pass, and now demands the failure.
A model that wrote none of the code judged that stricter, and the benchmarks `killed` and `kill`, which now give `--down`, as strict as before.

**Cost.** A run that ends while a node is down needs `--down`. The end of a run waits 90 s or 20 block times, up from 10 s, for a node that answers and is catching up.
