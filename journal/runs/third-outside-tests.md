# What outside tests of commit 1cd20c70 covered

Three models that wrote none of the code tried it on real processes, for 25 to 45 minutes each, on a busy machine. They found 14 bugs, and each has a file in `bugs/`. None was a wrong balance, a double payment or a fork.

| Part | What held |
|---|---|
| Core | A checked record of 46,777 calls, up to `marrow-v4.1`, with two returns, torn sectors and full disks. Budgets were not judged, and `verify` was stopped unfinished. 38 more rounds of torn power loss. All witnesses losing power, in six situations. 37 disasters with slips on four to seven validators, at changes of protocol and roster, in migrations and at returns |
| Clients | Three forms of proof across an update from 0.7.0, a change of protocol, roster and block time, and two losses. Seven mirrors and their statements through a return, a fold and a correction. Privacy of parked accounts. Long-lived payments through a rotated key and a repair |
| Operators | An update from 0.7.0 in mid-migration, then protocol 5, a return and `verify`, with 7,497 writes checked. Corrections across those changes. Four operators at once. Nine restores, each killed three times; one node was still syncing when compared. Two writers on a failing mock bucket |

## Leads

- After two losses from one backup, `--seen` refused reads until the chain passed the lost height. Seen once.
- `verify` once stood still at half of its records, and then went on.
- If a recovery keeps an epoch's last block, nodes may hold different lists of handovers.
- One archive file had 929 blocks, since those that come with a synchronized state have no seals. By reading, 64 MiB and 3 s bound that.
- An excerpt of an exchange lacks its nested `price`. The postings still show what was paid.

Not tried: a recovery beside 0.7.0, successor chains with kept blocks, floods, clock faults, killed governance commands and a real S3 server.
