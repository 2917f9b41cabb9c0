# A trial of the promises under protocol 6

A model that wrote none of the code recorded clients on four validators and two followers, from v1 to v4.1, and checked the record against the promises.
Five runs on three builds had 4,815 blocks and 230,798 calls, with 402 kills, 184 power losses, 12 cuts, and 20 old, empty or restored disks.
Two began on 0.8.0, were updated in a migration, and reached protocol 6 by themselves. One had parked items, a repair and an archive.

## The find

In two runs `proof get` said that every node "gave a false proof". A conversion now compiles the module that reads the old layout's owners, and a proof did not carry it.
That module differs from the old code only after a repair or an upgrade of rules alone, which no test of proofs had before its migration. Proofs now carry both readers, and a later run through v2.1 and the fold held.

## What held

No payment was lost or ran twice, no two headers differed, and `verify` passed every run. The checker judged 51,128 final outcomes, 64,805 reads in migrations, 14,367 statements and 22 exports.
It has new checks of 29,065 reads with `Stepwise-At`, of 1,430 payments that were signed with three starts each, of stamps that lag, and of members' feeds that are refused for unknown owners.

## Not judged

The cores were shared, so the 211 overruns among 28,906 timed blocks show nothing. Several upgrades with 7 to 16 s of notice lapsed and were proposed again: `upgrade propose` now spends seconds on `runtime check` after its height is chosen.
Vouching, wrong clocks, recoveries, corrections, lying nodes and changes of owner were not tried.
