# A validator that was away for over 32 blocks replayed them over its budget (open in part)

Found by reading, after [the fix for short pauses](short-pause-in-fold.md). The simulation's judge excused it.

**How it showed.** In the pace's model, the 33rd block that a validator missed took 1,148% to 1,648% of its budget.

**Cause.** After 32 silent blocks leaders counted it as gone, and took all the steps that the others had staged. It had staged none.

**Fix.** A silent validator limits the steps for as long as it is a validator, also for a leader that has never heard it (`crates/producer/src/pace/peers.rs`). The judge has lost that excuse.

**Cost.** A dead validator now slows a whole migration, to about a sixth in the model, and to a ninth with dear steps. `migration.held_by` names it, and the operators can remove it.
That is no more than one liar could do before.

**Tests.** `a_validator_that_was_cut_off_for_forty_blocks_replays_them_within_its_budget`. Two cases in `silence.txt` demanded the full pace after 32 blocks. They now demand 75% of the budget, and one the full pace once the validator is back.

**The calls too.** After 32 blocks it also stopped limiting the calls, so a slow validator replayed full blocks over its budget. It now limits them for good, by the median of how its last 12 reports compared with the leader's.
The very last would not do: a machine that was slow just before it died would halve every block until it was removed. Blocks now stay as small as they were with it, where they grew.
The tests are `full_blocks_fit_a_slow_validator_that_has_been_away_for_long`, which was expected to fail, and `a_validator_that_was_slow_only_just_before_it_died_does_not_keep_blocks_small`. This was not run on real nodes.

**What is open.** A leader that has started since cannot know how slow it was, and after ten blocks takes it to be as fast as itself. The only cure is to halve those blocks' calls while any validator is unheard.
That would refuse payments for the sake of a node that does not vote yet. `known_issue_full_blocks_fit_a_slow_validator_that_their_leader_has_never_heard` shows it.
