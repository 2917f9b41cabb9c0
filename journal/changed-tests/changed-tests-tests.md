# Changes to the simulator's tests and checkers

| Test or judge | Change | Strictness |
|---|---|---|
| All that use the simulator | Validators have [the real custody](../decisions/real-custody-in-the-simulator.md), which shifts what each seed meets | Stricter |
| `Cluster::vouch` | It starts the real command, which needs a node that runs within 2 s | Stricter |
| Two in `out_of_sight.rs` | Real releases and receipts, or the real false word, take the place of a stand-in | The same assertions |
| The simulated operators | They release homes, repeat a command that was killed or hindered, and wait for it. A restored snapshot keeps a home's later handovers, as the real command does | No demand changed |
| `pass` | It runs no further seeds for a missing event | Stricter. Seed 11 of `way-back` was such a seed, and [failed](../bugs/budget/newcomer-in-a-migration.md) |
| `a_few_seeds_keep_every_promise_across_returns` | The same seeds. Six of its events moved to a new test, whose scenarios force them | Stricter |
| `joins` | A mark may follow the disk only on a real word, and may never fall | Stricter |
| `recoveries` | A record that is called intact must hold its key's last vote to finalize, unless a join has voided its mark | Stricter |
| The deadline after a loss of data | In the simulator, a download earns at most 32 round trips | Stricter |
| Falling behind (K154) | The time counts from when an honest holder of the next block was last out of reach, if all were | **Looser.** It failed right runs. `a_node_is_not_behind_while_every_holder_of_its_next_block_is_away` tests both sides |
| `one_run_mixes_every_feature_and_the_checkers_follow_it_to_the_end` | It had its seed's drawn costs for a few commits, [failed](restored-tests.md), and was put back | As in 0.7.0 |
