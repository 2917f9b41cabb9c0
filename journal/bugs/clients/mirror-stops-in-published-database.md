# The mirror stored nothing under logical replication

A model found it, testing 0.7.0 from outside.

**Cause.** `stepwise.progress` had no primary key.

**Fix.** It has one. An older mirror needs `ALTER TABLE stepwise.progress ADD PRIMARY KEY (chain_id)`.

**Test.** `test_a_mirror_outlasts_a_standby_a_twins_lock_and_a_publication`.
