# A trial of the pace, the pool and the fold

A model that wrote none of the code tried 8ce6f04d on 4 validators, which shared four busy cores. That commit lacks the pool's order by time of arrival, and its rounds 2 to 5.

## What broke

| Case | Result | Runs |
|---|---|---|
| One member sends 52,000 transfers to an account that converts for 11 blocks, and blocks hold 800 calls | 44,146 calls got 202, and 19,158 of those expired. Sleeping calls do not count when a node decides what to accept. Of 35,600 sent to a small account, 1,022 got 202, and all of those ran | 2 of 2. Three smaller floods lost none |
| Quiet members pay other accounts just after such a flood wakes | All 148 were queued, and 24 took three or four blocks | 5 of 5 |
| A validator resumes from a pause of six blocks in a migration | It answered at its old height and said that it was voting. Where it was timed, it gave old answers for 2.5 s, with a budget of 0.67 s | 2 of 2 |
| A validator's witness stops just after the validator has accepted calls | They waited four blocks, and one with two blocks left expired. With the witness down for 60 blocks, the validator refused new calls within a block, and lost none | Once, and not in two attempts to repeat it |

## What held

| Case | Result |
|---|---|
| [The earlier campaign](trial-of-the-promises.md), twice | 38 faults, 27,386 calls and 24,352 reads. Its checker first failed, and two rules were changed: `queued` is no refusal, and `/v1/tip` may miss a block that only one validator has shown. It still catches all 18 planted errors. Eleven accepted calls were lost with their nodes |
| Floods that fill the pools, resent to other nodes and a follower. One of two runs killed one node, and then all | 80,776 calls ran once each. One that got 202 was lost with its node |
| 160 payments by the flooding member, with `tx send`, `--no-wait`, the Python client, and both clients of 0.6.0 | 153 ran once. Seven were reported as expired, and never ran |
| 18,000 transfers, most of them to an account with 400,000 holds in a fold, with ordinary blocks and a kill | All ran, and payments to other accounts by quiet members took two blocks at most |
| A kill, a pause and an empty disk in a migration, twice each | Each validator had caught up within five blocks. Restarted ones refused reads until they were within one block |
| 82 staged files changed, cut or removed, on one validator and on all, and then a restart of all | No node halted, and the exports matched the clients' books |
| One validator is stopped for 60% of the time | `limited_by` named it within four blocks, and stopped seven blocks after it recovered. On these shared cores it also named validators that nobody had slowed |
| Time left | It was within 2 s in a short fold, and in the last 20 blocks of a steady sweep. Four blocks after the damage and the restart it said 57 minutes or more with 82 s to go, and was near again two blocks later |

## Not tried

Block times and the budget, Byzantine validators, more than 4 validators, nodes of 0.6.0 in the network, `limited_by` of `allowance`, and the scripts of earlier budget and pool bugs. Votes were judged only by what `/v1/node` says.
