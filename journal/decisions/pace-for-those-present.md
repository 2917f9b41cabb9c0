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
