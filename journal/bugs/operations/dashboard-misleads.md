# The dashboard and `upgrade ready` gave false times and wrong advice

**Found** by a model that did an operator's jobs in a browser, on 0.7.0.

| It showed | Cause and fix | Test |
|---|---|---|
| A finish time while items were parked | It was the sweep's. The timeline now gives none | `test_the_timeline_counts_down_to_nothing_that_cannot_come` |
| A countdown for a motion past its deadline | The timeline now passes over such a motion | The same |
| Advice to slow the sweep during a hold | Held calls counted as refused for load, and no longer do | `the_sample_is_bounded_and_only_calls_that_are_put_off_count_as_refused` |
| Advice to wait for the trial of a refused module | It now says to cure the cause or cancel | `nobody_is_told_to_wait_for_a_module_that_all_have_refused` |
| An entry's posting as a second credit, and no failed payments | The search now says so | None |

**Left as they are.** A cancelled repair takes the timeline's place, beside the migration's own panel. The page gives a motion's last useful height, and the command its expiry. In a fold the ceiling counts accounts, and the counter their entries too.
