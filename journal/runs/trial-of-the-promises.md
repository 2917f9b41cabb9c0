# A trial of the promises under faults

A model that wrote none of the code recorded what clients sent and got back while nodes failed, and checked the record against the README, `faults.md`, `witness.md` and `api.md`.

## The record, on c3b921ff

Two networks of 4 validators, one with remote witnesses, went through both upgrades under up to 80 calls and 80 reads a second.
There were 19 faults: kills, pauses, a partition, reboots, old and empty disks, two old disks at once, a witness's reboot, and three power cuts on all.
Each home was on its own ext4 loop device, which lost unsynced writes in a power cut. The devices' files were in memory, since a first run on the machine's busy disk timed out.

Nothing was wrong in 14,896 calls, 12,545 reads, 2,768 headers, 1,028 checkpoints, 470 tips and both exports, and `verify` passed. The checker caught all 18 errors that were planted in a record of 9398ca60.
Eight accepted calls never ran, which the API allows. An earlier run failed because the recorder sent a body to `/v1/tip`.

## Scripts of earlier bugs, on 9398ca60

The ten scripts for 0.6.0's restored disks, wrong answers and leaks held, as did their controls. One script and one control could not start their nodes while a sync took seconds, and held when repeated.
An upgrade that erases a field now fails its rehearsal, which names the field.

Of 54 older scripts on recovery, clients and motions, 25 were run, and 17 held unchanged.

| Scripts | Result |
|---|---|
| 2 | They held once a lost home also lost its mark |
| 1 | Damaged consensus data on all validators. With the `-joins` folder damaged too, `recover apply` exited 5, even with an accepted loss. With that folder spared, it held |
| 3 | Void. They need a validator that has voted to finalize a block and has not applied it, and their slow link no longer causes that. **So this trial did not test kept blocks** |
| 1 | Void, since `node vouch` now refuses the backups with which it makes a fork |
| 1 | Void on 0.6.0 too |

## Not tried

The other 29 scripts (8 on recovery and 21 on motions), the time budget, Byzantine validators, full disks, wrong clocks, and more than 4 validators.

The campaign was repeated on bc70f289, after the last fixes. Every promise that it checks held through 19 faults, 12,924 calls and 11,701 reads.
