# Six seeds that might have been failures of safety

Each had failed and was left untraced. **Five were replayed, and none is a loss, a fork or a wrong answer.** The sixth no longer fails on any commit that is left.

| Seed | Replayed on | What the log shows | Verdict |
|---|---|---|---|
| `disasters` 9200052 and 9200064 | 3b67253d, without the judge's excuse for void marks | All four validators move to new machines in turn, and then all four old homes are started. The last to move calls its record intact, though its new home voted later. The draft counts too few intact records, and says that blocks may be lost | Safe, as below |
| `block-times` 8000070 | f3edb2fa | Blocks go from 1 s to 2 s. Six validators are put back to height 0, fetch the state, and say for good that they have just started | [The bug that 0.8.0 fixed](../bugs/recovery/fetched-block-time-stops-the-chain.md), by its log. The seed passes on 701b7d31, with other events |
| `features` 8000281 | f3edb2fa | The same, after blocks went from 1 s to 500 ms | The same. The replay was stopped 5 simulated seconds after the faults had ended, when the chain had stood for 945 s |
| `features` 8000284 | f3edb2fa | The faults end with three migrations to go, and blocks of 8 s and then 4 s. All 64 blocks of the next 300 s are on time, and the third migration is under way | The checker's 300 s were made for one migration. It is left so |
| `disasters` 9100058 | 2fe00108, with remote witnesses, `images` and `lost-homes` | It passes | The tree on which it failed had a fix switched off, and was never committed. Its two neighbours, 9100004 and 9200038, halted an emptied follower through K34 |

On 701b7d31, 8000284 takes another course, with one block over its budget and an expired hold that waits for over 15 blocks. That was not traced.

## Why a home that was left behind misleads no draft

The judge's comment said that the other testimonies show the join which voided such a home's mark. These two seeds show that they need not: every other home had been left before that join.

But a draft relies on intact records only if it has more than f of them. Suppose that some of those are void, and take the one that was voided first. A quorum of the others recorded that join, so at most f - 1 others did not.
One of the remaining f therefore recorded it, at a home that was not void yet, and its testimony takes the first off the list. So **among more than f records that count as intact, none is void.** With f or fewer the draft admits a possible loss, as it did here.
