# Tests that the fixes of the runbook changed

| Test | Change | Why it is as strict |
|---|---|---|
| `test_cancellations_reach_their_own_target_and_a_repeat_no_other` | With two changes pending, the bare command must now be refused for every operator, before and after the upgrade's cancellation. The cancellations name their kind | It expected the guess that was the bug. It still checks that the other change stays, and that no motion is left open |
| `Follower::folders` in the chain's `archive.rs` | Lists only folders | The archive now has a note beside them. Every expected list is as it was |
| The unit tests of `runbook/folder.rs` | Two moved to `progress.rs` with their code, and one names a new field | No assertion changed |
| The drill | Its cancellations give `--change upgrade` | The same commands run |
| `stored_networks_take_the_newest_protocol_by_themselves_and_hold_calls_only_under_an_unchecked_module` | The network of 0.4.0 must stop at protocol 5, and reach the newest after its module is replaced | It expected the raise that stopped payments. It still ends on the newest protocol, under load and with an audit. The engine's tests keep the suspension under protocol 6 |
| `shorter_blocks_cannot_bring_a_pending_upgrade_forward`, `an_upgrade_after_a_pending_change_gets_its_notice_and_its_lead_in_seconds` and `a_module_is_tried_although_an_unknown_protocol_has_its_height` | They run under protocol 6, and their conflicting motion comes in a block as 0.9.0 would make it | Protocol 7 forbids such a block, and stored history may hold one. Every expected value is as it was |
| `test_motions_that_cannot_be_carried_out` | Shorter blocks cut the notice of a change of roster, and not of an upgrade | Beside an upgrade that motion is now refused before its decision. The same reason must still be met |
