# After an outage, a node could not see what it kept out

**Closed by [the new rules](../../decisions/pool-rules.md), under which its tests pass.** The rest describes the pool that they replaced.

Found by tracing [the outage's script](outage-in-fold.md), which a model that wrote none of the code made.

**How it showed.** The script failed in five runs of five, with 256 to 15,027 payments never accepted. A build that logged the reason for each refusal, and the clients' record, showed why. Blocks were as full as the slow validator allowed.

| Cause | Seen |
|---|---|
| A node guessed what waited outside from what it had accepted. That took ten blocks to show, lagged afterwards, and spared small members | In the run that lost 256, about 12,000 later payments ran before the outage's last. In one that lost 9,644, about 16,000 did |
| Later payments could make the queue longer than the oldest could be accepted behind | In a traced run, the queue needed up to 11 blocks left while later ones were let in. So 640 that were signed after the outage were given up, with 10 left |

**Fix.** `seniority.rs` is gone. A node checks a salted sample of what it refuses, and so knows the line outside (`crates/node/node/src/pool/queue/line.rs`). Room goes by a payment's place in that line, and nobody may make the queue longer than the line's first can outlive.
The sample also shows who floods, which [the queue alone could not](several-flooders.md). Flooders go last, and the others keep their order.

| Test | Without the fix |
|---|---|
| `every_payment_of_an_outage_gets_in_while_blocks_have_room_for_it` | One of the oldest was given up |
| `several_floods_that_went_on_through_an_outage_do_not_keep_the_others_out` | A payment was refused for 41 blocks, and is for 11 |
| `a_node_that_comes_back_late_lets_the_oldest_in_first` | A first form of the fix gave up 2,049 of 4,000 |
| `floods_gain_nothing_by_their_expiry_after_an_outage` | It passed. It guards the new rule |
| `after_a_start_the_oldest_of_what_is_refused_get_in_first`, on simulated nodes | Not run. It passes even if admission asks for no sample, since what an array has too much is checked anyway |
| `after_a_start_the_oldest_get_in_first_though_each_comes_alone`, the same with no arrays | If admission asks for no sample, 74 of 775 are given up |

**A test was wrong.** In `longest_refusal_beside`, six flooders or more shared keys with the other members, so a flooder's payments counted as another's. The keys are now apart, and the bounds are the same.

**On real nodes.** The script held in 5 runs of 11, and no accepted payment expired in any. They had ten cores of a very busy machine, and homes in memory. About 1,820 payments were sent in each block time.

| Build | Calls in a block after the outage, and payments never accepted | Control |
|---|---|---|
| Before | 1,639: 8,601. 1,653: 8,964. 1,658: 9,644. 1,680: 15,027. 1,900: 256 | 4 never accepted |
| A first form | 1,569: 14,277. 1,627: 583. 1,723: 3,237. 1,788: none | Held |
| Nearly the last | 1,742, 1,835, 2,120 and 2,153: none | Held |
| The last | 1,755: 13,206. 1,834: 4,743. 1,878: 6,143 | 50 never accepted |

In the last three, payments already waited about five blocks before the kill, so the outage added to a backlog. In the two that were traced, blocks then ran little but the oldest until those were given up.

With `f88446a`, on a calmer machine, the script held in three runs of three, and its control in one of one. Blocks held 1,918 to 2,046 calls after the outage. Homes were in memory.

**Cost.** While there is a line, one refused payment in 16 has its signature checked, once. Every member waits in that line, also a quiet one, unless it is only a few members'.
Three members that flood from a start on, too little to fill whole blocks, can keep the others out for up to 20 blocks, once. In the same test it was one block.

**Wrong guesses.**

- Running the queue in order of expiry was not built. It would let a late payment pass, but the outage's all have one expiry, and accepted ones would wait without bound.
- Refusing the largest holder first, within the line, left the busiest member's payments for last, where they looked like a flood.
- Sparing members that hold little gave them enough room to lose the oldest again.
- Taking a line that grows by half for a flood's turned the rule off after an outage of 15 blocks, and a model then lost about five blocks of payments.
- Giving everybody the full head start from the first block let later payments overtake those accepted before, which waited 15 blocks.

**Blocks were sized rightly.** Behind the backlog the slow validator took 180 to 280 ms of its 333 for most blocks. After a restart a call costs every validator more for some 30 blocks. Where blocks then hold less than the traffic, payments are refused: the budget comes first.

**What is open.** An overload that follows no outage has no line, so room still goes to whoever asks next. In the control that failed, blocks held about 1,100 calls for 18 blocks, and over 2,000 later.
`known_issue_every_payment_gets_in_after_blocks_were_small_for_a_while` shows it. It may also be why [one member's flood](one-member-flood.md) kept 687 of the others' payments out in one run of three, where they alone filled 70% of each block. That run was not traced.

Starting a line at any backlog was tried, and not kept. That test then passed, but three others failed. In a flood a quiet member's payment no longer made the next block, a busy member was refused for 3 blocks where 2 are allowed,
and the test of what is accepted near its expiry failed. The same three failed when modest members were spared. Neither form was run on real nodes.
