# Tests that changed with the pace of saved work

The decision that the budget comes before the pace replaces the tests that demand full pace of unstaged work beside an absent validator. Each keeps its faults, seed and load. Each now also demands that the absent validator could replay its blocks within the budget, which none did before.

| Test | Demanded | Demands now |
|---|---|---|
| `silence.txt`, a migration that begins while two are away | 130 steps a block | 10, and `percent_when_back=..79` |
| `silence.txt`, dead validators (four lines) | 20, 20, a mean of 37, and 25 steps | 2, which is a sixteenth, and `percent_when_back=..75` |
| `staging.txt`, one at half speed is away | A mean of 120 steps | 11 in each block, and `percent_when_back=..75` |
| `staging.txt`, payments wait while one is away | A mean of 160 steps | 27 in each block, and `percent_when_back=..75` |
| `a_silent_liar_leaves_a_migration_of_very_dear_steps_its_pace`, now `..._one_in_every_block` | A mean of 8 steps beside a validator that is away with nothing saved | A step in every block, and `percent_when_back=..50` |
| `a_validator_that_was_down_across_h_costs_no_pace_and_catches_up_in_time`, now `..._replays_within_its_budget_and_catches_up_in_time` | A mean of 45 steps, with the replay's waits left out | 8 in each block, and every replayed block within the budget with its wait |
| `very_dear_steps_that_a_validator_missed_fit_its_budget_and_it_catches_up` | That block H + 1 had over one step while the validator was cut off. Waits were left out | Every block within the budget with its wait, and over one step a block once it is back |
| `known_issue_a_very_dear_step_that_a_validator_could_not_stage_fits_its_budget` | That four blocks of absence overrun. That is fixed, and the test above has the case | That 20 do, since the schedule then takes a step. A new passing twin demands those steps |

No expectation about liars that talk has changed.

**The model.** It gave no positions, and so ran only the rules from before protocol 6. Every script and test now runs under both sets of rules, with the same expectations. A late validator's report is made after the leader's choice, where it was made before and heard after. The outputs in the scripts are those of the newest rules.

**Signatures only.** The unit tests of the limiter moved to `pace/limiter.rs`, and they and the fuzzer pass a block's end to `committed`. The simulator's liars also lie about saved work. The fuzzer has a new input for reaches and saved work.

**An expected failure that passes.** `known_issue_a_block_fits_the_budget_after_damage_to_what_was_reported` no longer fails. Its twin, `a_validator_that_waits_for_staging_after_damage_keeps_its_budget_and_catches_up`, has the same faults and now has its check too. I did not trace which change did that. Damage after a report can still cost a budget, which `known_issue_seeds_with_damage_to_saved_work_keep_the_budget` shows.
