# The shadow run could leave out a whole kind of call

A model that tested the first fixes to the verdicts found these three by reading. Each ended in a caution, but let a wrong rule go live that the manual says is found.

| What happened | Cause | Fix | Test |
|---|---|---|---|
| A late block with 300 holds and 300 wrong transfers in turn had no transfer compared at once | The sample took every second place of the block | It counts within each kind | `a_late_block_has_a_sample_of_each_of_two_kinds_that_alternate` |
| A schedule with few calls was only sampled beside one with many | Every scheduled call is named `due` | Each schedule is a kind | `each_schedule_is_a_kind` |
| A validator that restarted while it counted a new register never compared the calls that waited for it, and reported ready | The log had passed their block, and the wait was only in memory | The log stores the first such block. A restart goes back to it, and reports nothing until it is compared | `a_restart_forgets_no_block_that_waits_for_a_count` |

The trial's manifest had turned off the tests in its library, so `every_spelling_of_a_name_is_one_kind` had never run. They run now.

**Cost.** After such a restart the blocks since are repeated on a later state. They count twice in the coverage, and as skipped, so the verdict stays a caution for that validator.

**What remains.** Calls that were put off for lack of time are not taken up again after a restart. They stay counted as uncompared. Going back for them could put a busy validator so far behind that it objects.
