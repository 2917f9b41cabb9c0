# Tests that were replaced with the pace

Blocks are now [sized for those who are present](../decisions/pace-for-those-present.md), and staging for missed blocks counts as catching up. A model that wrote neither the change nor the tests checked this list, and six points of its were mended.

"Catches up" is one check, `catches_up`. The validator votes at the tip within its absence and ten blocks, and keeps its budget in every block. Only its waits for staging until then are left out. The others keep theirs with waits counted.

## Whole nodes

| Test | It demanded | It demands now |
|---|---|---|
| `a_validator_that_was_down_across_h_…`, `…_was_cut_off_…` | Replay within the budget, waits included | It catches up, and the others kept full speed |
| `…_cut_off_for_forty_blocks_…` | The same, with the migration still open | It runs all 41 blocks, abstains, is named, and catches up. Steps are six times as dear, or the migration would end first |
| `…_paused_for_under_three_blocks_…` | The same | It catches up |
| `a_returning_validator_is_level_…` | Level in time, and the same | It catches up. The ledger is larger, so that the migration goes on |
| `a_restarted_validator_does_not_wait_…` | With a starved stager, it sweeps 12 steps in the block | With that fault it abstains, and catches up once it ends. Without, it stages them within the budget, wait included |
| `neither_a_stall_…_excuses_a_slow_validator` | A machine ten times as slow never waits, and overruns | It overruns and abstains, and no other waits |
| `after_a_power_loss_on_all_…` | The late block is not marked as catching up | It is |
| `a_block_takes_its_floor_…` | Four steps, three unstaged | Only the staged one |
| `a_leader_whose_staged_files_are_lost_…` | It sweeps a step | It sweeps none, and the next block is at full speed |
| `a_slow_validator_whose_stager_is_held_up_in_a_fold_…` | It keeps its budget at a fortieth of the others' rate | **Weaker:** the others keep a third of the pace, and it overruns, abstains and later catches up |
| `the_heaviest_chunk_…` | Takes about a slot | The same, under protocol 3. Protocol 4's heaviest block gets no quorum |
| `a_validator_keeps_the_speed_of_an_absent_one_…` | The `speeds` file | Deleted with the file |
| Five known issues: restart after a report, both of a very dear step, waiting after damage, and a replayed block | Expected to fail, waits included | It catches up. The last has a twin whose stager is held up |
| The lying leader's known issue | All the steps allowed, which were 70 | Still 70 |

## The pace's model

| Test | It demanded | It demands now |
|---|---|---|
| `full_blocks_fit_a_slow_validator_that_has_been_away_for_long` | Its replay fits | **Weaker:** it fits if one as slow was present. The rest is [a known issue](../bugs/budget/slow-replay.md) |
| `…_that_their_leader_has_never_heard`, `a_restarted_leader_sizes_…`, `…_slow_only_just_before_it_died_…` | Calls go by an absent validator | By the slowest who is present, or whom a quorum needs |
| `a_block_waits_for_staging_only_if_…`, and four unit tests of the floor and of owed steps | When a block sweeps unstaged steps | Deleted with that code |
| `silence.txt`, `staging.txt`: absent validators | 1 to 25 steps, which they can replay | The full pace, and the deadline for absences of up to 2,000 blocks |
| `staging.txt`: liars | 8 steps of 166, and 2 in an overload | 55, and 26 |
| `staging.txt`: a slow stager; nothing staged | Followed at a seventh of the speed; three steps | **Weaker:** followed at a third; no steps |
