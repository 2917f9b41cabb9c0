# The seeds of 0.9.0

**The problem.** A release needs 3,000 new seeds, and one cost 20 to 40 seconds of a core.

## Where a seed's time went

The shares are of `perf`'s samples in one seed each of `features`, `migration` and `churn`.

| Work | Share | What was done |
|---|---|---|
| Pairings, for certificates and proofs of possession | 22%, 14%, 20% | The thread that plays all validators knows the votes that it has signed, and the keys that it has admitted |
| Cranelift's compiling of modules, without their translation | 11%, 14%, 9% | They are kept on disk, beside the program. Each test is a process, and compiled them again |
| The system's allocator | Over 6%, 9% and 9% | The node's allocator |

| Seed | Seconds of a core before | After |
|---|---|---|
| `features` 9800000 | 40 | 29 |
| `migration` 9800001 | 17 | 14 |
| `churn` 9800002 | 23 | 16 |

Those are single runs, counted from the samples, on a machine with two to four times as many busy threads as cores. The later ones began with no module on disk, so they still compiled. The three changes were not timed apart, and no run was timed on an idle machine.
These three seeds print the same fingerprint, counts and verdict before and after, and `disasters` 9500003 has the same fingerprint.

**A cheaper signature scheme** was not tried. It would change every seed, and the simulator would no longer run the code that ships.
Remembering votes changes no verdict, since whatever differs from a known vote gets the full check. Batches of votes still get it too, because they draw the scheduler's random numbers.

**What remains is flat.** In `features`, copying memory takes 7%, the witness's signed messages and files 7%, and checking uploaded code 3%.
**Wrong guesses:** real syncs, building the genesis and the judges were suspected. None is among the profiles' larger entries.

## The failures

While the last fixes were made, **319 new seeds finished, of which 116 were of `features`, and 7 failed.** They began at 9800000, on four successive builds. Each failure broke a limit on time, and none was a loss, a fork or a wrong answer.
The last 61 ran with every change below, and passed. Only six of those were of `features`, so they do not show that the failures have become rarer.

| Seeds | What the log shows | Change |
|---|---|---|
| `features` 9800101 | A validator without a seat gets only final blocks. Before H each of those waited for the stager to bring its share level, which was meant for a replay. With dear steps that took more than the budget | Only a node that is catching up waits. The seed passes, and so does `a_follower_at_the_tip_holds_up_no_block_before_h_for_its_stager`, which waited 3 s without the change |
| `features` 9803005, 9803013 and 9800145 | Just after a peer was killed, a node fetched nothing for 2 s, or stayed out of service for 5 s. Those are its time limits for a question. With blocks of 0.5 s it then lacked staged work, or was back too late. The log does not name the peer that was asked | A question ends when the peer's connection does: `a_question_ends_when_the_peers_that_have_it_are_killed`. A peer that is back within 250 ms, or that loses power and so closes nothing, still costs the time limit |
| `features` 9700035 | A flipped bit in a staged file failed a record's hash. The node [rightly](../bugs/storage/staged-file-lost-wipes-node.md) took that for no damage to its state. The judge knew only the words for a failed checksum | The judge accepts both, for a file in which the run has flipped a byte |
| `block-times` 9801029 | A validator's report held the cursor while its damaged vote record kept it out of consensus. The judge took it for whole, since it had fetched the tip once | It counts as hit until it votes |
| `features` 9800150 | Most of eight blocks took no step | Not replayed. It ran before the fixes for [that kind](seeds-with-saved-staging.md) |
| `features` 9803036 | Block H - 1 became final 0.6 s late, since a validator was paused. Block H had been proposed by then, with five steps. A validator that keeps no work before H can stage only once it has committed H - 1, so it waited 211 ms of a budget of 166 | **Open.** Why its report did not hold the cursor is not known |

`disasters` 9500003 had failed on an earlier build, of which no log was left. It passes at c46934bb, which says little, since any change shifts a seed.

## On the release's code

The families took turns, with a tenth of the seeds in `features`. The 3,000 that were wanted did not fit the time.

| Build | Seeds | Finished | Of `features` | Failed |
|---|---|---|---|---|
| e5794b03 | From 9900000 | 298 | 25 | 1 |
| 9745b372, which lacks only the last two fixes for damaged disks | From 9910000 | 631 | 57 | 3 |

None failed on a loss, a fork or a wrong answer. **None of the four is traced.**

| Seed | What the judge says |
|---|---|
| `block-times` 9900294 | The migration did not finish in 300 s. The chain went on, and its liar was down |
| `everything` 9910064 and `features` 9910070 | A validator caught up 1.1 and 0.4 s too late |
| `everything` 9910086 | No block for 300 s. The operators' recovery was refused, since 4 validators held the last final block and 5 must. One more had that height, and was still syncing |
