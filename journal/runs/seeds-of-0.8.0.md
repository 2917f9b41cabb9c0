# The seeds of 0.8.0

Each family starts at seed 8000000, at commit f3edb2fa. **3,000 ran, and 61 failed.** None had a fork, a lost payment, a double vote or a wrong answer.

| Family | Ran | Failed |
|---|---|---|
| `disasters` | 1,700 | 3 |
| `migration` | 500 | 1 |
| `features` | 300 | 43 |
| `keys` | 140 | 1 |
| `block-times` | 100 | 5 |
| `everything` | 80 | 1 |
| `way-back` | 60 | 2 |
| `churn` | 40 | 0 |
| `schedules` | 40 | 2 |
| `jobs` | 40 | 3 |

## The failures

Most broke only a limit on time, and have [a list of their own](overruns-in-the-seeds-of-0.8.0.md). A model replayed the others with their logs. Numbers leave out the leading 8,000,000. No checker was loosened for any of them.

| Seeds | What the log shows | Verdict |
|---|---|---|
| `features` 13 and 51, `block-times` 13 and 55 | The chain never resumed after validators had fetched a state with another block time | New, and [fixed](../bugs/recovery/fetched-block-time-stops-the-chain.md). All four resume now. Three pass, and 51 later fails `pace` with one block of no step, which was not traced |
| `disasters` 194 | A newcomer refused every live seal after a second loss, so the change that added it kept lapsing | New, and [open](../bugs/recovery/newcomer-keeps-a-replaced-loss.md) |
| `features` 189 | Two newcomers never got a mark, and 52 changes of roster lapsed. Both had had seats on a branch that a second loss gave up | They rightly waited for their operators, but [named another cause](../bugs/recovery/newcomer-names-the-wrong-obstacle.md). That is fixed |
| `disasters` 1113 | A returning validator's witness was down for 17 s | [Fixed later](../bugs/restarts/silent-witness-stops-serving.md) |
| `way-back` 18 | A follower with flipped bytes restarted as for a changed staged file | Known: [K13](../bugs/storage/staged-file-lost-wipes-node.md) |
| `keys` 94 | A validator with a full disk staged nothing, and converted four steps in the block | Known: [a nearly full disk](../bugs/budget/slower-validator-overruns.md#at-half-speed) |
| `features` 80 and 138 | The faults had left several migrations, or 8 s blocks. Blocks and steps went on until the 300 s for all of them ran out | The checker's limit, which was made for one migration. It was left so |
| `features` 210 and 233, `way-back` 36 | Two waits for staging, and a late return | Not traced |
| `features` 242, 250, 263, 268, 270, 282, 286 and 290, `everything` 62, `schedules` 36 | Nine overruns, and a late return | Not replayed |
| `block-times` 70, `features` 281 and 284 | Two chains made no block, and one did not finish its migrations, in 300 s | Not replayed |

## Earlier seeds

These three of `disasters` [were left](traced-seeds.md), and still failed at f3edb2fa.

| Seeds | Verdict |
|---|---|
| 7100117 | It is more than K34: [one stale upstream node is enough](../bugs/recovery/one-stale-upstream-halts-empty-follower.md). The follower took a handover, and no block |
| 7100252, 7100332 | [A validator refuses clients while its witness is down](../bugs/restarts/silent-witness-stops-serving.md) |
