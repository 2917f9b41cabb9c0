# Tests that the fixes of coming back changed

| Test | Change | Why it is as strict |
|---|---|---|
| `Network::vouch` in the lifecycle's `clock/tests.rs` | It asks `TimeGuess::doubt` with the true outage, for each validator without the time | It accepted only right clocks, which the command cannot know. Wrong ones now get the same chance |
| `a_word_waits_for_all_answers_or_over_f_informed_ones_and_outlasts_a_restart_and_an_epoch` | A recovery ends the wait only if it names the process. One that does not is a new case | It expected the bug. Both earlier outcomes are still checked |
| `ruined_consensus_storage_is_discarded_once_the_chain_moves_without_it` | It allows no panic, and mends the ruin both at a first start and after four failed runs | It demanded the panic that was the bug. The later steps are the same |
| The simulator's `Watch` | A validator whose votes were damaged, and that says so, counts as one that panicked over them did: it has lost its votes, and is kept out until it votes. `is_kept_out_by_panics` is now `is_kept_out_by_damaged_votes` | The same event has a new sign. A node that says so without injected damage gets no excuse |
| `known_issue_damaged_consensus_storage_ends_no_process` | It damages only the blocks | With the vote record damaged too, the process now lives, which `ruined_consensus_storage_is_discarded_once_the_chain_moves_without_it` demands. Damaged blocks are what is left of the issue |
