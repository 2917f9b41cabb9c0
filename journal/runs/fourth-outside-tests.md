# What outside tests of commit f3edb2fa covered

Three models that wrote none of the code tried it on real processes, for 35 to 55 minutes each, on a busy machine. These are their own reports. They found 15 bugs, which are in `bugs/`. None was a fork or a lost final payment.
Three moved money wrongly: two ran scheduled calls early after a leap of the clocks, and one ran an operators' call twice.

| Part | What held |
|---|---|
| Core | Eleven records of clients under faults, with 323,271 calls, 671,355 answers, 390 power losses and 29 recoveries. Five were updates from 0.7.0 that began in mid-migration and then took protocol 5. Four accepted losses beside or right after 0.7.0. Budgets were not judged |
| Clients | 2,511 payments from v1 to v4 under 34 faults, with their outcomes, statements and mirrors. Privacy in 3,110 requests across two corrections, and 185 across a recovery. Nine ways of making a home, all closed |
| Operators | Archives in a folder and on SeaweedFS, through 52 faults and operations: all 2,358 archived blocks matched, and gaps stayed only where upstream had pruned. 370 kills or full disks in `restore` and `save`. 50 motions under 190 kills. 120 round trips of an export |

**The unchanged checker failed five of the eleven records.** The tester counted none as a new bug:

- 61 accepted calls never ran, since their node was cut off or lagging, and was then killed. An accepted call is only in memory.
- A follower with a slow clock refused 23 statements, as the manual says.
- One call was refused as `expired` before the update, on 0.7.0. The recorder had apparently lagged.

`verify` exited with 1 in two runs whose nodes had pruned.

## The fixes

A fourth model tried the core's fixes, and found two bugs that they had caused. A paused follower answered from before its pause, which is fixed. After a loss that 0.6.0 signed, payments without the nonce's tag slow a rolling update, which stays.

## Leads

All come from reading. The first three proved real, and [are fixed](../decisions/reads-need-agreement.md#three-leads).

- `kept-results.json` gives payees no postings, and shows every member all members' outcomes.
- With many URLs, a mirror's waits may hide a loss until the chain has regained its height.
- An imported chain may give balances for dates before it existed.
- A very long state sync could hide an hour's leap of the timestamps.
- A witness that was updated from 0.7.0 stores its validators only at their first write.
- 0.7.0's commands may join a twin motion that updated nodes refuse.

One more was seen: a stopped chain's last blocks stay out of its archive, and the guide to a successor does not flush them.
Not tried: parked items across an update, a successor with kept blocks, write-once buckets, and filesystems without hard links.
