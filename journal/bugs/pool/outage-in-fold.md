# After an outage, a quarter of the payments never got in

Found by a model that wrote none of the code, on 0.5.0.

**How it showed.** A chain in a fold, with one validator at half speed, carried 1,861 calls a block. After all were down for 30 blocks it carried 1,614. Of 189,277 payments 45,299 were never accepted, and in one run of three 1,269 were accepted and expired.

| Cause | Fix | Test |
|---|---|---|
| Room went to whoever asked next, so a quarter of the outage's payments never drew a place. Under 28 blocks from their expiry they also needed a shorter queue than new ones kept up | While most members are resending, the oldest get in first | `every_payment_of_a_long_outage_gets_in_if_blocks_carry_the_traffic`. Without the fix 1,893 to 3,119 of 26,000 were given up |
| Behind the long queue of the first blocks, only new payments of modest members got in, so nothing showed the old ones outside. Its waits then made a short queue look three times as long to those. With the fix above alone, 4,624 were never accepted in one run of two | The queue's own ages count, and a queue that is kept short is judged by how fast it moves | `a_long_first_queue_after_an_outage_shuts_out_none_of_the_oldest`, where about 1,000 of 27,000 were given up |
| A block took up to an eighth more calls than fit only if that left none waiting. So traffic in that eighth was never carried again after any backlog | Behind a backlog a block holds what such blocks held, within the same eighth. A restart takes that from the last stored block | `behind_a_backlog_blocks_hold_the_traffic_that_they_carried_before` |
| A restarted node sized its pool by the block's weight, and then by a probe that runs no module. Four nodes took 14,000 payments where blocks held 500 to 1,100, and some waited 35 blocks. Those that the kill had dropped were refused when they came again, and expired | It goes by its pace from the start. Until a block has shown what calls cost, it counts on half of that, and on no more than the last stored block held | `a_node_that_has_seen_no_block_since_its_start_accepts_by_its_pace`, `until_a_block_shows_what_calls_cost_a_pool_counts_on_less` |

An old payment that met a short queue in an overload was taken for a client's habit, got no head start, and was overtaken until it expired. The shorter queues showed this in two older tests. Only a node that is not overloaded now assumes a habit.

**The fix caused a bug.** Under one member's flood, the others' payments grew old in the queue, so age began to decide, and the flooder always has the oldest. In one run of two, 3,519 of the others' payments never ran.
Age now decides nothing while one member dominates the queue. In `the_age_of_one_members_flood_does_not_put_it_before_the_others` a payment was refused for 40 blocks, and is for 13. With no rule on age it is 9. [Several flooders of equal size](several-flooders.md) could still bring that on.

**On real nodes.** The script held in three runs of three, with blocks of 1,877 to 2,490 calls before and 2,624 to 2,800 after. Homes were in memory, and that was before the last change above. After it, in one run on busy cores, where blocks held 1,624 and 2,256, none expired and 1,405 of 188,242 were never accepted.
The flood's script held in one run of one. With a first form of that change it failed twice beside a build, so the rule on age may not be its only cause.

**A case is looser by design.** In `calls.txt`, a backlog right after blocks of 64,000 calls was cut to 75% of the budget, which is the second cause itself. That block now takes 81%, like those before it, and may take 84%.
The bound of 75% stays, after blocks that carried less.

**Cost.** In a lasting overload, clients that resend get in at their last tries, where some got in early and others never. A member that signs later expiries than most waits outside until its own are as near, unless it holds little.

**Wrong guesses.** The flood of resends seemed to slow blocks. In a profile of the slow validator the API took a third of its time, but a block's wall time was close to its own processor time.
Letting in only the very oldest left the spare room to any age, and lost as many as before. Measuring a small member by what it had accepted lately shut it out whenever the floods' own intake paused.

**What remains.** Where the slowest validator cannot run the traffic within its budget, payments are refused: the budget comes first. A payment that a killed node had accepted can then be among them.

## The script went on failing

It failed in ten runs of ten on a busy machine, and blocks held as few as 1,192 calls even before the outage. One run of 0.5.0 held 2,011, so the fixes to the budget were suspected.

**That was the machine.** In alternate runs, on ten cores of a machine whose others were busy, blocks held so many calls before the outage, of 2,000 that were sent:

| Program | With the outage | Control |
|---|---|---|
| 0.5.0 | 986, 1,068 | 1,167 |
| 0.6.0, before the fixes below | 791, 796, 1,976 | 1,367 |

The spread hides any difference under a quarter. But a trace of each block showed no new rule binding after block H. What binds is the slow validator's own cost of a call and its commit, 160 to 330 µs in that run, and now and then the leader's deadline.
Steps already yield: behind the backlog a block took one to three, in about 2 ms.

**There is almost no slack.** The stop lasts 34 block times, and clients give up after 40 blocks. The first eight blocks together lack about four blocks of traffic. The clients' record showed where the rest went:

| Cause | Fix | Test |
|---|---|---|
| New payments took over a quarter of the room, while the oldest were refused. Clients resend in lumps, and the oldest were given too short a queue to last until their next | Each block of age adds twice as much room, over five blocks. In such a queue a payment must outlive its wait twice, and not three times | `new_payments_do_not_take_the_room_between_the_resends_of_the_oldest`. Its model gave up 970 to 1,540 of 26,800 before |
| A leader that had just started did not stretch its blocks for ten, and went by one stored block | It does from its fourth, and goes by four | `soon_after_an_outage_blocks_hold_the_traffic_that_they_carried_before`, where blocks held 93% |

A few accepted payments also expired in these runs, for [another reason](early-resend-expires-others.md).

**The first blocks stay small.** With 500 to 1,300 calls they took the slow validator 160 to 220 ms of 333, and the first with 1,750 took 322. Much of that is fixed, so small blocks do overstate a call. But the time is real, and there is little room to grow faster.

**Cost.** After an outage, an accepted payment has less margin if blocks shrink. Blocks 4 to 10 after a start may be planned for 84% of the budget, where it was 75%.
The pool's figures were chosen on its models, and are not robust: of the nearby ones that were tried, most did far better than the old, but gave up some payments in one test or another.

**Wrong guesses.** Letting age decide from the first block gained little, and helped floods. Giving the outage's payments one long queue, and all others none, gained little too.

**On real nodes.** With the pool's new figures the script held in the one run whose blocks held the traffic, 2,149 calls. In eight others, on a busier machine, they held 1,205 to 1,752, and 13,009 to 38,720 payments were never accepted.

**It stayed open.** With all of these fixes, on a calmer machine, the script failed in two runs of two. Blocks held the traffic, and nothing expired, but 60 and 329 of about 188,000 payments were never accepted.
On an otherwise idle machine it failed twice more, with 38 and 5,442 never accepted and none expired. Its control held. [The rule on age was then replaced](outage-line.md).
