# A trial of the way back and of the validators' trial

A model that wrote none of the code made this trial, on commit fb5e963e. It ran four validators as real processes, with 1 s blocks and 400 to 64,000 items.
It took the commands from the manual, and read the runtimes and the shadow run's source to choose its inputs.

## What held

| Tried | Result |
|---|---|
| To v2, back at 42%, forward, back after F, forward and confirmed, under `load`, with kills of one and of all validators and an emptied disk | 7,015 writes and none lost, 2,105 reads and none wrong. `verify` passed |
| Own books through the Python client, on six chains with returns | 2,271 calls, with no wrong outcome, balance, hold or feed entry |
| On those chains: a return that was cancelled, repeated or raced a confirmation, and returns after a pause, a hold, a repair, v2.1, 1,022 parked items, a new validator and a change from protocol 3 | As documented |
| A follower, an archive, proofs, a restore from before R, and a validator frozen from one H to the next | As documented |
| About 3,200 shadowed calls from one member while sound code ran: odd JSON, the longest padding that is admitted, full memos, huge amounts, 1,024 holds | No validator objected to v2, v2.1 or v3 |
| The 27 modules in `runtimes/dist/faulty` | No validator was ready for 20. The other 7 convert soundly and change no member's call |
| One bad item in 62,000, three times, with a restart during the notice | All four validators named it |

## What broke

1. **A return can give an account to another key.** `marrow-v2-lossy` passes the rehearsal and the trial. Pay 999 cents into an empty account after H, and return: its owner changes, and cannot spend.
   The node checks only the money in the inverse of a write. `verify` fails afterwards, and a rehearsal on a new snapshot fails beforehand. The manual now has that step.
2. **One call can make a sound upgrade lapse**, if the running code is faulty or is being rolled back. A hold of 777 cents under a provisional `marrow-v2-lossy` stops v2 and v3.
   A minting transfer under `marrow-v2-mint-declared` stops its fix, and a batch stops the way from v2.1 to v2. A hold on the call, or skipping the trial, gets past it. The manual now says so.
3. `verify` and `rehearse` swap the values in "was ..., and is ..." when they report what a return changes.
4. `upgrade show` and an offline `approve` do not warn that a motion closes the way back. Afterwards `upgrade return` does not say what closed it.
5. `upgrade propose` lets operators sign a change of layout during a migration. The chain refuses it, and that decision voids a return that was drafted before.

A member who fills one account with about 1,000 holds made the shadow run of v3 skip 17 of 54 blocks, on a busy machine. The manual allows that.

## Not tried

Large ledgers, costs and block times, partitions, Byzantine validators, nodes of 0.6.0, the dashboard, a correction or a successor chain around a return, and a notice too short for the full trial to finish.
