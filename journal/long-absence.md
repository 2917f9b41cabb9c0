# A validator that was away for over 32 blocks replayed them over its budget (open in part)

Found by reading, after [the fix for short pauses](short-pause-in-fold.md). The simulation's judge excused it.

**How it showed.** In the pace's model, the 33rd block that a validator missed took 1,148% to 1,648% of its budget.

**Cause.** After 32 silent blocks leaders counted it as gone, and took all the steps that the others had staged. It had staged none.

**Fix.** A silent validator limits the steps for as long as it is a validator, also for a leader that has never heard it (`crates/producer/src/pace/peers.rs`). The judge has lost that excuse.

**Cost.** A dead validator now slows a whole migration, to about a sixth in the model, and to a ninth with dear steps. `migration.held_by` names it, and the operators can remove it.
That is no more than one liar could do before.

**Tests.** `a_validator_that_was_cut_off_for_forty_blocks_replays_them_within_its_budget`. Two cases in `silence.txt` demanded the full pace after 32 blocks. They now demand 75% of the budget, and one the full pace once the validator is back.

**What is open.** After 32 blocks it no longer limits the calls. If it is slower than the others and their blocks are full, it replays those over its budget.
A leader that has restarted cannot know how slow it was, so the only cure is to halve every block's calls while any validator is down. That would refuse payments for the sake of a node that does not vote yet.
`known_issue_full_blocks_fit_a_slow_validator_that_has_been_away_for_long` shows it.
