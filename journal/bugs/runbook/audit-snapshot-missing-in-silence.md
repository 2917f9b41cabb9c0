# A snapshot for an audit was missing in silence (L47)

**Found** by a model, testing 0.9.0 from outside. After a state sync across two migrations, only the later one got its snapshot (`audit-snapshot-of-returned-upgrade-is-never-made`). With both its state and its base damaged, a follower made none, and passed `node ready` (`damaged-base-loses-audit-snapshot`).

**Cause.** The follower looked only at its state's latest migration, and took "no base leads there" for success.

**Fix.** Each snapshot names the migration before it, so the follower walks back and makes each that is missing. Operators may move finished snapshots away, so the file `archive/owed-from` says where the walk ends. A snapshot that is missing or cannot be made raises `archive-failing`, which fails `node ready`. Any earlier snapshot that the operator copies in cures that.

**The damaged base.** With its state gone and its only base damaged, the follower holds no state from before H. Neither do its peers, whose pages have all been converted, so fetching the damaged pages cannot work. The first fix was the alarm alone. But a base shares its files with the state, so one bad sector is enough for both. A second base would double the disk. So a base now has a hash of each 4 KiB and the XOR of each 64 of those, and mends itself. Wider damage, a missing base and pruned blocks still end in the alarm.

**Tests.** `a_bad_sector_in_the_base_beside_a_damaged_state_loses_no_snapshot`, `a_snapshot_that_cannot_be_made_is_an_alarm_until_an_earlier_one_is_supplied` and `test_a_sync_across_two_migrations_raises_an_alarm_until_a_base_gives_both_snapshots`.

**Cost.** A base takes 2.4% more disk, and is read once more when it is made. Two missing snapshots take two replays from the base. A snapshot that 0.9.0 skipped below its latest one is not noticed.
