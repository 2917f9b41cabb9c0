# Second reading of the tests that changed with protocol 5's later fixes

Every change to a test, harness or checker from `c769424a` to `95e37b5f` was read by a model that wrote none of the changes. It ran nothing.

## Weaker

| Test | What it lost | Smallest repair | Listed |
|---|---|---|---|
| `test_the_feed_skips_nothing` | Only its first half got `trust_either`. Without that, block 50 is `Pruned` too, so the refusal of 49 no longer finds the boundary | Give the option to the second `connect` | Yes, as strict |
| `test_one_liar_of_two_cannot_fake_an_outcome` and `test_one_node_cannot_fake_the_feed`, in `test_client.py` and `test_paying.py`, and `test_one_of_two_cannot_fake_a_success_while_the_other_sees_blocks` | Their text is the same, but the new default bypasses the rule that they guarded: one node stands alone only while the other is out of service. An option that always believed one node would pass them | Run each with and without the option | No |
| `test_a_recovery_gives_no_mark_until_the_earlier_witness_is_released` | It demands more of a plain release, but it was the only test that ran `node release --receipt` | Demand here that the home's own receipt is refused, and elsewhere that a moved, running home takes one | The change, but not the loss |
| `test_one_of_two_cannot_fake_a_success_while_the_other_is_down` | Its limit fell from 300 s to 10 s, so a client that gives in later passes. It still catches K44 | `HANG_SECONDS` again, which costs five minutes unless the clock is faked | Yes |
| `test_a_released_network_is_rolled_and_takes_the_new_protocol` | Its module comes from `runtimes/dist`, and not from a release. The bytes are the same so far | Name `runtimes/released/0.7.0/marrow-v2.wasm` | Not this part |

Some checks went with the code for 0.6.0, and are listed: the roll from it and the way back to it, its roll call's bytes, its pool beside this one's, and the way out of a pack.

## As strict, and not listed

- `mock_chain.py` obeys `until`.
- `harness.py` and `scripts/previous-release` take a version. `operators.py` and `test_a_project_of_the_previous_release_builds_and_can_get_a_schema` stay on 0.6.0, though that is no longer the previous release.
- `.ci/run` and `scripts/lanes` go on after a failed lane, and still fail.
- `toy.rs`, the load's `watch.rs`, and the tests of the OpenAPI document and of the balances' file mode follow changed signatures.

## As strict or stricter, and listed

- **Restored:** the payday, the balancer, the registers' seeds, the blocks of `disasters`, the comparison of `owed`, the refusal of a real receipt, and the roll's untouched settings. The budget checker still has its excuses.
- **New pins:** protocol 5, the settings' format, the sync messages, the shipped modules, the export's row and the balances' `end`.
- **Former known issues:** the old home's mark, the trial of a return, and the failing stager.
- **Same assertions:** the other uses of `trust_either`, the mirror's short opening, the order of halts, the sample of payments, `test_docs.py`, and the helpers that were split or extended for new tests.
- **More refusals:** any answer of 0.6.0 in a roll call, and the balances of an unfinished correction.

## Tests that depend on the machine's speed

| Test | How |
|---|---|
| The restored payday in `test_pool.py` | Blocks were measured to hold up to 2,586 calls, and not the 1,200 of its comment. A payday that ends in three blocks can fail a right pool. That note has left `changed-tests-budget.md` |
| `test_known_issue_a_validator_catches_up_after_a_short_pause_before_it_answers` | If a busy machine makes all ten pauses long, it passes, which counts as a failure |
| `test_status_gets_a_nodes_answer_whichever_backend_has_its_turn` | It wants exactly two refusals. An answer that takes over the balancer's 2 s shifts the turns |
| `test_a_flood_of_every_route_leaves_the_chain_and_the_other_roles_going` | Every probe must get 200 at its first try, from a flooded follower that a busy machine may leave behind |
| `test_one_of_two_cannot_fake_a_page_that_the_other_cannot_give` | The mock must answer within 3 s |
| `test_a_roster_lapses_if_too_few_of_it_can_reach_their_witness` | The roster has 12 s. On a slow machine it may lapse without the fix, and there is no control |

No new test asserts nothing. But `test_known_issue_a_checkpoint_from_a_later_term_stops_vouching_for_a_backup` lacks `raises=AssertionError`, so any error in its setup passes for the known issue.

## What followed

The five tests of a liar run with and without the option, `test_the_feed_skips_nothing` has it in both places, and the roll takes the released module. The balancer's new test no longer counts the stuck follower's turns. The rest stands as described.
