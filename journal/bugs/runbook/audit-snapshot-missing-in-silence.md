# A snapshot for an audit was missing in silence (L47)

**Found** by a model, testing 0.9.0 from outside. After a state sync across two migrations, only the later one got its snapshot (`audit-snapshot-of-returned-upgrade-is-never-made`). With both its state and its base damaged, a follower made none, and passed `node ready` (`damaged-base-loses-audit-snapshot`).

**Cause.** The follower looked only at its state's latest migration, and took "no base leads there" for success.

**Fix.** Each snapshot names the migration before it, so the follower walks back and makes each that is missing. Operators may move finished snapshots away, so the file `archive/owed-from` says where the walk ends. A snapshot that is missing or cannot be made raises `archive-failing`, which fails `node ready`. Any earlier snapshot that the operator copies in cures that.

**What cannot be made.** With its state gone and its only base damaged, the follower holds no state from before H, and neither do its peers, whose pages have all been converted. So the second script's snapshot does not come by itself. Its note accepts an alarm, but its last line does not. A copy of it checks the alarm and `node ready`, and then that the genesis folder brings the snapshot.

**Tests.** `a_snapshot_that_cannot_be_made_is_an_alarm_until_an_earlier_one_is_supplied` and `test_a_sync_across_two_migrations_raises_an_alarm_until_a_base_gives_both_snapshots`.

**Cost.** Two missing snapshots take two replays from the base. A snapshot that 0.9.0 skipped below its latest one is not noticed.
