# Overruns, short blocks and late returns in the seeds of 0.8.0

These are the first 35 seeds that failed `budget`, `pace` or `catching up` at f3edb2fa. A model replayed each on that commit, with added lines for every offer, plan, staged piece and unstaged step.
Numbers leave out the leading 8,000,000, and the family is `features` unless one is named. No checker and no modelled cost was changed.

Most of these runs draw steps that cost 20 times their weight, many with a machine at half speed and a halved block time. None was repeated on real processes.

## Traced

| Seeds | What the log shows | Verdict |
|---|---|---|
| 20, 28, 29, 44, 96, 100, 149, 150, 162, 192, 203, `jobs` 6, `schedules` 6 | One step of a new index's merge, under a ceiling of a few dozen items. No node staged it | New, and [fixed](../bugs/budget/merge-under-a-low-ceiling.md) |
| 36 | One step that deleted cells. It kept the size of 4 s blocks, after a change to 0.5 s | Known: [a step that cannot be staged](../bugs/budget/step-that-cannot-be-staged.md) |
| 113 | The disk was nearly full, the stager was idle, and the block converted five steps | Known: [a nearly full disk](../bugs/budget/slower-validator-overruns.md#at-half-speed), here at ordinary speed |
| 56, 188 | A validator at half speed was in one piece of staging for 0.7 and 1.3 s. The leader raised its offer by a step | Known: [K127](../bugs/budget/slower-validator-overruns.md#at-half-speed) |
| 94 | The leader offered no step, since one piece of staging took it 4.2 s. That ended after its last offer | Known: [K151](traced-seeds.md) |
| 62 | A healthy validator lost 27 staged steps, because its own store had removed a file | New, [open](../bugs/budget/own-commit-spoils-staging.md) |
| `block-times` 6 | A step counted as staged just after a commit, and converted a whole step's weight | New, [open](../bugs/budget/lightened-step.md) |
| 14, `jobs` 10, `migration` 147 | A validator that had gone back to an image replayed for 12 to 25 s, and never timed a download | New, [open](../bugs/budget/short-replay-is-never-skipped.md) |
| 103 | A restarted validator committed nothing for 5 s, and went on voting | New, [open](../bugs/budget/late-commits-after-a-restart.md) |

Seed 162 also failed `halts`. Bytes were flipped in a staged file 19 ms before the halt, which is [K13](../bugs/storage/staged-file-lost-wipes-node.md).

## Not fully traced

| Seeds | What is known |
|---|---|
| 187, 190, `jobs` 20 | A step counted as staged, and converted about a step's weight. In 190 that happened in eleven runs of the block, so a stale estimate may not be the only cause |
| 183, and 162's late return | The validator had been put back to the first state, and replayed for 30 and 22 s without timing a download. That fits the short replay |
| 129 | A validator that waited for staging showed as voting for one look of 50 ms. Whether it sent a vote, and why it showed so, are not known |
| 141 | A validator without a seat lacked a block in a congestion of 44 s, after a blackout. It logged that too few peers had answered |
| `disasters` 194 | The node had taken a recovery, and operators then signed another with the same number. It refused later seals. The run also failed `progress` |
| `disasters` 815 | All peers were off for the first 9 s of the node's deadline. Why it waited 9 s more before it fetched the state is not known |
| 184, 189, 204, and 188's block without a step | Not traced |
