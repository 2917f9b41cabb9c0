# Changes to existing tests of clocks and history

| Test | Change |
|---|---|
| `known_issue_a_restart_confirms_no_clock` | It passes, and now demands that every standing outlasts a restart |
| `it_jumps_only_when_it_is_new_or_…`, `clock/tests.rs` | They give a remembered offset as confirmed, or with its standing |
| `known_issue_a_sync_that_takes_over_a_window_…` | Replaced. Its peer asked for nothing in 100 blocks, and then it demanded the opposite of `the_blocks_after_a_downloaded_state_stay_for_one_window`. The peer now goes on fetching |
| `test_known_issue_an_archive_without_blocks_fails_no_restore` | It passes, and also demands that an empty folder is refused |
| `a_successor_drops_nothing_of_the_operators_…` | It also demands that `export` names each decision |
| The fixture `saved` | Its peer gives no bodies, so the tests that use it get the same snapshots, and the same gaps, as before |
