# Steady clocks

## The problem

Timestamps followed a quorum of wall clocks, so one bad time server moved them by any amount, and calls that read the time moved with them. [The bug's entry](../bugs/clocks/wrong-quorum-of-clocks.md) said that no fix was possible.
A model that wrote none of the code pointed out the false premise: a running machine also has a clock that cannot be set. A Byzantine leader's timestamp could become final as well, if its view outlasted every timeout.

## Options

Only the chosen ones were built. The others were rejected by reasoning.

| For | Option | Verdict |
|---|---|---|
| The clock | The wall clock at the process's start, plus the time since | A restart of all nodes would bring the wrong time in |
| | The time since the boot, plus an offset in the machine's memory that drifts by 0.05% | Chosen. That rate is the most that NTP slews, so it keeps up with any working clock |
| A clock that is far from its peers' | Always take the peers' time | Readings carry no nonce. After a partition heals, all would read delayed ones at once and step back together |
| | Take the peers' time only after a boot, and otherwise jump only to the machine's own wall clock, when a quorum agrees with it | Chosen. A jump then needs two independent reasons |
| A large correction | A motion | The first design. It needs a new action, works only under protocol 4, and a node that replays the decision must know to ignore it |
| | `node accept-clock` on each machine | Chosen. It takes the same quorum of operators, who have to correct each machine anyway, and it works under every protocol |
| A Byzantine leader's timestamp | Check it before the vote to notarize | Chosen. [The earlier entry](clocks.md) rejected this because nobody had seen the header by then, but the screen for heavy blocks has since made that vote wait for it |

## What it costs

Every vote to notarize now waits until the block has been rebuilt from its shards, as it already did in a migration. A correction of more than a few seconds needs a command, or takes a day for each 43 s.
The founding, and an outage in which more than f machines reboot, still take their time from wall clocks.
Such an error no longer ends when the wall clocks are corrected. In a simulated power cut on all four validators, two booted with clocks that were one and two hours off. All wall clocks were right 12 s later, and 30 blocks later the timestamps were still an hour off.

## Replaced tests

All are in `crates/testing/sim/tests/nodes/clocks.rs`. Setting a wall clock no longer moves a validator's time, so the old tests would have passed without reaching their subject. They now also accept the clock, which moves it as setting it did.

| Test | It demanded | It demands now |
|---|---|---|
| `stamps_follow_a_quorum_of_wrong_clocks_and_return_in_one_step` | Timestamps follow three wall clocks of four, and step back once | The same of accepted clocks, and of a quorum that boots with wrong ones. For clocks that are only set, no timestamp moves and no block is lost |
| `under_the_first_protocol_blocks_go_on_and_stamps_stay_ahead`, `fewer_than_a_quorum_of_wrong_clocks_move_no_stamp_and_cost_no_block`, `stamps_make_up_for_a_stall_while_one_clock_is_slow_and_another_validator_is_down` | What their names say | The same, with accepted clocks |
| `blocks_resume_whenever_the_clocks_are_corrected` | Blocks resume within five block times, and some vote had to wait | The same, with accepted clocks. The vote that waits is now the first one, so `a_validator_gives_in_to_a_notarized_stamp_that_the_chain_waits_for` was added for the second |
| `known_issue_stamps_stay_right_while_a_quorum_of_clocks_is_wrong` | It was expected to fail | It is a case of `any_number_of_wall_clocks_that_are_set_move_no_stamp_and_cost_no_block` |
