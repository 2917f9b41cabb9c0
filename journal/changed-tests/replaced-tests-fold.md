# Tests that changed when giants got their jobs at H

The one with a slow validator is in `sim/tests/nodes/`. The others inject no fault, and are in `engine/tests/engine/`.

| Test | It demanded | It demands now |
|---|---|---|
| `a_giant_is_staged_before_anyone_waits_for_it`, `the_steps_that_a_block_waits_for_go_before_a_giant`, `owed_steps_go_before_a_giant_and_no_others` | An order between a giant without a job and the sweep's steps, under the newest protocol | The same under protocol 3. Under protocol 4 a giant's turns are the first steps, which `block_h_adopts_the_giants_largest_first_and_runs_their_payments` tests |
| `the_brakes_hold_the_sweep_but_not_an_account_in_demand` | Two blocks under a ceiling of 10 items pass one header and 19 entries | They pass 20 entries, since the job now comes before the cursor |
| `a_slow_validator_stages_the_first_step_of_a_fold_before_the_large_accounts` | Block H has exactly one step, and the slow validator keeps its budget | The same under protocol 3. Under protocol 4, one step or more and the same budget, with the same costs and seed |
| `a_chunk_has_its_allowance_and_what_calls_leave_of_the_block_weight` | Exact weights under the newest protocol, whose allowance has since grown | The same under protocol 3. `the_allowance_is_named_where_it_limits_the_pace_and_protocol_4_has_a_larger_one` covers protocol 4 |

A model that wrote none of this read the changes, without running them. It found the test of the brakes as strict, and only the step count of the slow validator's test looser, under protocol 4.
It noted that no test asserts the order of staging under protocol 4, since the new one stages everything first, and that the last row was missing.

## A second reading

A model that wrote none of these tests compared them with their earlier forms. It read the code, and ran nothing.

- The test of the brakes is as strict, since it still demands an exact count.
- The slow validator's test is unchanged under protocol 3. Under protocol 4 only its count of steps is looser.
- The three tests of order keep their assertions, but no longer cover the newest protocol. The test that stands in for them stages everything first, so it asserts no order of staging.
- A sixth test changed in 5eba6d2b. `a_chunk_has_its_allowance_and_what_calls_leave_of_the_block_weight` went from the newest protocol to protocol 3, and got no case for protocol 4.
