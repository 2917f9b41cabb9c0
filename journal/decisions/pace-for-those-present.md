# The pace follows the validators that are present

0.6.0 sized every block so that an absent validator could replay it unstaged within its budget. With one of seven validators down, 10 million accounts took 144 s, where they took 30 s with none down.
The validator then fetched the state anyway. [The pace's page](../../docs/internals/pace.md) has the rules that replaced this.

## Designs

The times are modelled or estimated, for 20 million accounts on 60 validators. Only the second was built.

| Design | No fault | 19 down | Verdict |
|---|---|---|---|
| 0.6.0 | 54 s | 320 s | |
| Follow the slowest of those present | 48 s | 48 s | Chosen |
| Commit to a shadow tree, and cut over at the end | 30 s | 36 s | A second engine and new proofs, and it still needs the above for whoever is late |
| f + 1 validators convert each range, and the rest fetch it | 30 s | 36 s | 600 GB of traffic for Marrow's fold, and a faulty machine no longer finds out that it disagrees |
| Follow a quorum | 30 s | 36 s | Leaves f validators behind, so the next crash stops payments |

## Catching up without fetching the state

Let calls take the share k of a slot, the sweep s, and the eased sweep e. A missed block costs k + s, and each slot frees 1 - k - e. So the backlog is gone within the absence if s + e ≤ 1 - 2k.

| Option | Result |
|---|---|
| No slack, and ease to a third | Takes 1.5 times the absence or more |
| s = 75% of 1 - 2k, and ease to a third | Exactly enough, so rounding steps up made the model miss its deadline after 2,000 blocks |
| s = 70%, from the thirteenth block on | Chosen. The ten blocks of grace pay for the first twelve. A long migration runs at about 0.65 of full speed, whether or not anyone is away |
| Slack only while someone is away | An absent validator would cost pace again |
| No slack beyond the calls, and stop the sweep for as long as the absence | About 1.3 times as fast for Marrow. But a leader that restarts forgets the credit, and a liar could stop the sweep for hours. Two blocks of such credit were kept: a machine 2.6 times as slow took 63 s without them, and 30 s with them and with prompter publishing |

The slack goes by a quorum's rate and not the slowest's, so a network that follows a half-speed machine does not pay twice.

## Wrong guesses

- **Easing six blocks after the last good one.** On 60 machines, two validators that were back in 35 s of their 90 cost four of 16 blocks. A validator now asks only when its deadline needs it.
- **A block that is larger than a slot's staging shows that the node is slow.** Blocks after a timed-out view are that large on equal machines, and those then fetched the state. A node now compares its rate with its peers'.
- **Pieces of four steps.** With dear steps a piece outlasted a slot, so offers were zero and then four. A piece is now an eighth of a slot at most.
- **A stager that fails twice is broken.** A disk that was full for a moment then made a block sweep its steps, in 934 ms of 333. It now tries for two block times.
- **Weight is weight.** A block counts a turn of a job as one step at most, and the stager counted all of it. That inflated the rate, and overran a half-speed validator in about 2% of seeds.

## Left as it is

A fast validator adopts all that it has staged, and the block may take only a part: 200 to 380 ms a block on 60 machines. It has that time to spare, and the slowest discards nothing.
Adopting less would lower its offer, and with it the third that liars must leave.

## The rules with their constants

Each validator **stages** a migration in its idle time: it converts items ahead of the cursor, up to two slots of its own work. A block only **adopts** staged steps, which links their pages into the state.

1. **Offer.** Before each block, a validator adopts its staged steps, times that, and offers the calls that fit beside each number of them in 75% of its budget.
   Steps always get a *floor* of 5%, or 45% while a payment waits for them. It also states its *rate*: the steps that it stages for each block. It offers 1.25 budgets before the slot, and again halfway from there.
2. **Size.** The leader takes waiting calls first, and then steps, both within the **lowest offer of those who are present**. An offer stands for one more block, and after that a silent validator counts for nothing.
   A slow validator and a Byzantine one look alike, so the f lowest offers are raised to **half the calls and a third of the pace** of the next lowest, or a sixth in a full block.
   If earlier leaders took less than that, it adds up to half as much again. If no quorum offers that much, it takes an eighth of the pace, or a sixteenth in a full block.
3. **Vote.** A validator casts its first vote once it has staged the block's steps. It waits for up to a quarter of a budget's staging, or a slot's after a fault, and otherwise withholds the vote.
   Each failed proposal halves the steps of the next, down to none. After those of f + 1 leaders at one height, it votes anyway.
4. **Catch up.** A node stages a final block's steps before it runs that block, or a validator fetches the state if that is faster. Once that wait has lasted a budget, a validator neither votes nor answers.
   Until then, one that resumes from a pause still answers at its old height, unless it is stale.
   It asks the sweep to **ease** to a third whenever one and a half block times for each block that it lacks would bring it within four blocks of its deadline. It asks at once if it is much slower than the others, or has had no fault.
   At first the sweep eases to an eighth, for as long as the blocks that the validator missed keep the average at a third, and for ten blocks at most.
5. **Leave slack.** A migration's first 12 blocks take all that is staged. After those, the rate counts only 70% of what is left of a slot once the calls have been taken off twice, and no block exceeds a quorum's rate
   unless a payment waits for its steps. A missed block and an eased one then fit in one slot together.

Blocks convert items themselves only on access, in the retry of parked items, and on a node whose stager cannot work: with under 512 MiB of free disk, or after it has failed for two block times. Low offers for such steps are raised to a quarter.

| Case | Result |
|---|---|
| Up to f validators are away | They cost neither steps nor calls |
| One returns | If it is as fast as a quorum, it has caught up within its absence plus ten blocks, however large the state is. A slower one needs a state that it can fetch in that time. It may also pass its budget in full blocks that were sized without it |
| One is up to three times as slow at staging | The sweep follows it, so it never falls behind |
| One is slower still | It falls behind, and counts among the f until it is faster or the migration has ended |
| Up to f are Byzantine | The sweep keeps a third of its pace, or a sixth in full blocks. Many of them leading in a row can cost more, since at most one block's pace is made up for |
| f are away, and one more is Byzantine | The sweep keeps an eighth of its pace, as long as that one votes |
| A Byzantine leader ignores the offers | Its block gets no quorum, unless a quorum has piled up its steps. It can then put the f slowest behind by two slots of the others' staging |

A validator plans with calls at the second highest cost of the last 12 blocks. Until it has seen a block, it goes by a **probe**, a short test of its own machine.

| Case | The leader |
|---|---|
| A few more calls wait than fit | Takes them all, if that is up to an eighth more |
| A backlog waits | Takes as many as its last blocks without one held, within that eighth. After a restart it goes by the last four stored blocks, from its fourth block on |
| Calls are dearer than usual | Runs them against a clock, and stops where the slowest validator would reach 90% of its budget. The first 4,096 always run |
| Calls write more than usual | Counts the pages that they change, for the roots and the commit, and stops at the same point. The first 500 always run |
| The first block of new code | Gives steps up to a quarter of the budget, and leaves calls twice their usual room, since nothing shows yet what they cost. For the next six blocks, as after a start, only the last block's cost of a call counts |
| The first block of a fold | Stops the calls for either reason at 75% |
| No block came for three block times | Counts on 80% of what each peer offers, for three blocks, since all are busy taking in a backlog |
| Blocks wait to become final | Halves the steps for each after the first. With eight, the block is empty |
