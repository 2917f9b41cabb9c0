# What a tester found in the fixed verdicts

A model tested the trial and the rehearsal from outside, after their first fixes for 0.10.0. Each find had a script and a control. The four fixed scripts hold; their controls were not run again.

| Script | What happened | Cause | Fix |
|---|---|---|---|
| `spelled-kinds-lapse-a-fold` | One member made a sound fold lapse, by writing letters of `transfer` as escapes | Each spelling was a rare kind, with its own share | The kind is the decoded name |
| `busy-accounts-lapse-a-fold` | 16 transfers a block between accounts of 15,000 holds made a sound fold lapse. 0.9.0 enacts it | A rare kind had 16 times the room, even in a hurry | In a hurry it has the usual room, and the rest waits for idle time |
| `later-record-hides-wrong-scheduled-call` | A wrong scheduled call passed if another record was due later | 256 calls ran at the time of the last | Calls run together only if they are due in one block |
| `short-recording-passes-over-capacity` | Traffic that did not fit passed, if its recording ended early | The check weighed repeats, which fail at once | It then goes by the calls that had run |

Two more finds concern [a schedule that is built anew](rebuilt-schedule.md).
