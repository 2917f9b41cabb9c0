# Tests that the fixes of the runbook changed

| Test | Change | Why it is as strict |
|---|---|---|
| `test_cancellations_reach_their_own_target_and_a_repeat_no_other` | With two changes pending, the bare command must now be refused for every operator, before and after the upgrade's cancellation. The cancellations name their kind | It expected the guess that was the bug. It still checks that the other change stays, and that no motion is left open |
| `Follower::folders` in the chain's `archive.rs` | Lists only folders | The archive now has a note beside them. Every expected list is as it was |
| The unit tests of `runbook/folder.rs` | Two moved to `progress.rs` with their code, and one names a new field | No assertion changed |
| The drill | Its cancellations give `--change upgrade` | The same commands run |
