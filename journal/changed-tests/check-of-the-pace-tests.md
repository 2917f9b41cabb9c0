# A check of the tests that the new pace replaced

A model that wrote neither the pace nor its tests read each changed test beside the one that it replaced, and then compared [the list](replaced-tests-pace.md) with the changes. It asked of each whether the fault is as hard, whether the demand is as strict, and whether the node can excuse itself.

## What was not as strict, and was mended

| Finding | Now |
|---|---|
| The restarted validator's starved stager was gone from its test | A twin has that fault. It must abstain, and catch up once the fault ends |
| So was the held-up stager of the validator that replays dear steps | The same |
| The model counted no time for an absent validator, so nothing checked a replayed block | `replay_percent` does, and it shows the known issue `slow-replay` |
| `catches_up` took the node's word for waits that came before the fault | It is given the fault's height. In the test of damage, waits before that are no longer counted, but they follow a restart |
| The lying leader's heaviest block was no longer tried beside a slow validator | It is, and passes |

## What stays weaker

These follow from the decision and from its factor of three, so no test as strict can pass.

- A validator with no fault that stages under a third as fast as the quorum now overruns and abstains. It kept its budget before, by sweeping in the block.
- A slow validator's replay of full blocks may pass the budget. The decision counts that as an overrun, so it is an open fault.
- A block may have no step.
- In the two twins the stager's fault ends after three and five blocks. Before, it lasted through the blocks that were judged.

Five known issues pass only because a wait in catching up is no longer counted. They were not fixed.

All the others keep their faults and seeds, and add the deadline, the pace of those who are present, or both. Two have a longer migration, since it would otherwise end before the validator is back, which makes them harder.
