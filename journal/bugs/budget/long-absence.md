# A validator that was away for over 32 blocks replayed them over its budget

Found by reading, after [the fix for short pauses](short-pause-in-fold.md). The simulation's judge excused it.

**How it showed.** In the pace's model, the 33rd block that a validator missed took 1,148% to 1,648% of its budget.

**Cause.** After 32 silent blocks leaders counted it as gone, and took all the steps that the others had staged. It had staged none.

**Fix.** A silent validator limits the steps for as long as it is a validator, also for a leader that has never heard it (`crates/policy/producer/src/pace/peers.rs`). The judge has lost that excuse.

**Cost.** A dead validator now slows a whole migration, to about a sixth in the model, and to a ninth with dear steps. `migration.held_by` names it, and the operators can remove it.
That is no more than one liar could do before.

**Tests.** `a_validator_that_was_cut_off_for_forty_blocks_replays_them_within_its_budget`. Two cases in `silence.txt` demanded the full pace after 32 blocks. They now demand 75% of the budget, and one the full pace once the validator is back.

**The calls too.** After 32 blocks it also stopped limiting the calls, so a slow validator replayed full blocks over its budget. It now limits them for good, by the median of how its last 12 reports compared with the leader's.
The very last would not do: a machine that was slow just before it died would halve every block until it was removed. Blocks now stay as small as they were with it, where they grew.
The tests are `full_blocks_fit_a_slow_validator_that_has_been_away_for_long`, which was expected to fail, and `a_validator_that_was_slow_only_just_before_it_died_does_not_keep_blocks_small`. This was not run on real nodes.

**A leader that had started since** could not know how slow it was, and after ten blocks took it to be as fast as itself. Now every validator stores those medians in its home's file `speeds`, every 32 block times.
A leader that has neither heard a validator nor stored its speed takes it to be as slow as the bound on liars allows.

That costs half the calls of such a leader's blocks, until the absent validator is back or removed. It hits a new or emptied home, one that 0.5.0 ran until then, and every leader of a chain whose founder never started.
Asking peers for the speed was rejected, since after a power loss on all none would know it.

The tests are `full_blocks_fit_a_slow_validator_that_their_leader_has_never_heard`, which was expected to fail, `a_restarted_leader_sizes_blocks_by_the_speed_that_an_absent_validator_had` and `a_validator_keeps_the_speed_of_an_absent_one_through_a_restart`.
