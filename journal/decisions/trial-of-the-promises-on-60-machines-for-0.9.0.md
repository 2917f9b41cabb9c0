# The promises under faults on 60 machines, for 0.9.0

**The question,** written before the run. Validators now convert the ledger during the notice, save that work, and adopt it in one splice. On one machine that has [kept the promises](trial-of-saved-staging-and-the-splice.md) with four validators.
Does it keep them with 60, in four regions and under full traffic, when all lose power in the notice, at the splice and in a fold? And do envelopes and payment ids still pay exactly once?
One machine cannot run 60 loaded validators, or give each its own disk and clock.

A model that wrote none of the code listed the promises, and committed the faults and rules before the run.

## The promises, and the rule for each

Promises 1 to 16 and their rules are [those of 0.7.0's run](trial-of-the-promises-on-60-machines.md#the-promises-and-the-rule-for-each), with H at 35 and 77. These are new:

| | Promise | It is broken if | Judge |
|---|---|---|---|
| 17 | Each call under a payment id runs once, however often it is signed | It runs twice or never, other calls run under the id, or the id's record is wrong | `load`, `judge.py` |
| 18 | Staged work is a cache, so damage to it changes no result | Any other rule fails on such a validator, or it exits | `judge.py`, `costs.py` |
| 19 | Staged work survives a restart and a power cut | A validator shows less after one than it had shown as saved | The injector's notes |

A fault must now meet a notice or a migration. `inject.py` has the victims and blocks.
