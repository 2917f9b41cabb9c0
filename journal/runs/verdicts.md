# A verdict on each suspected bug of 0.7.0

Models listed these 168 from the journal, the manual, failed seeds and their own trials. A row that is fixed only in part counts as open.

Fixed: 103, Open: 33, Impossible: 22, Does not happen: 10.

| Row | Verdict | Why | Test |
|---|---|---|---|
| K1 | Fixed | [A handshake from a validator's listed address gives way last](../bugs/operations/known33-handshakes-from-many-addresses.md). One from another address looks like a replay | `no_flood_from_other_subnets_ends_a_handshake_from_a_validators_address` |
| K2 | Fixed | [Each kind of waiting request leaves connections free](../bugs/operations/long-polls-take-every-connection.md) | `test_two_kinds_of_waiting_request_leave_room_for_queries` |
| K3 | Fixed | [A witness serves only validators that it knows](../bugs/restarts/k77-witness-and-validator-trust-anybody.md) | `a_witness_serves_only_its_chains_validators_those_it_was_given_and_those_it_had` |
| K4 | Fixed | [A fault or a panic in a request is refused](../bugs/operations/k4-panic-in-a-request.md) | `a_read_that_meets_a_bug_is_refused_and_only_damage_halts` |
| K5 | Fixed | [A node returns freed memory when it is short](../bugs/operations/error-texts-outgrow-memory.md). The worst flood then took 2,252 MiB. It was not run under a real cap | `a_freed_block_goes_back_to_the_system_only_while_memory_is_short` |
| K6 | Fixed | [The same](../bugs/operations/error-texts-outgrow-memory.md). Its own run with memos was not repeated | `a_freed_block_goes_back_to_the_system_only_while_memory_is_short` |
| K7 | Impossible | [Blocks that are damaged on every validator have no copy](../bugs/restarts/hot-backups-stop-the-chain.md). A signed recovery then loses nothing | `validators_whose_consensus_keeps_failing_testify_from_their_records_and_lose_nothing` |
| K8 | Fixed | [Under protocol 5 validators object until the lock height](../bugs/governance/dead-newcomer-counts-as-ready.md). That entry proves that a later death cannot be covered | `the_chain_outlasts_newcomers_that_die_just_after_confirming` |
| K9 | Fixed | [A taken name no longer matters](../bugs/restarts/k26-memory-folder.md) | `a_memory_is_usable_although_something_else_took_its_name_first` |
| K10 | Fixed | [The bound covers arm64](../bugs/checks/known35-native-stack.md), and a leader leaves out a call that overflows | `the_frames_of_arm64_are_read` |
| K11 | Fixed | [A kept block is staged on disk](../bugs/storage/k11-heavy-block-swept-in-memory.md) | `a_heavy_block_that_nobody_staged_is_not_swept_in_memory` |
| K12 | Fixed | [A leader reads headers in small rounds](../bugs/pool/batch-loads-before-weighing.md) | `a_leader_does_not_read_the_large_headers_of_all_its_candidates` |
| K13 | Open | [Rereading at the checkpoint was built, and reads every staged byte again](../bugs/storage/staged-file-lost-wipes-node.md). A later flip cannot be kept out, and is healed like any damage | `known_issue_a_bit_that_flips_unseen_in_a_staged_file_does_not_reach_the_state` |
| K14 | Fixed | [A roster has a bound](../bugs/governance/k14-roster-without-bound.md) | `a_roster_never_outgrows_a_record` |
| K15 | Fixed | [Unused modules are freed](../bugs/operations/k15-modules-are-never-freed.md) | `the_module_of_a_cancelled_upgrade_is_freed` |
| K16 | Fixed | A recovery gives no mark without a receipt or a word ([journal](../bugs/recovery/recovery-from-backup-before-move-forks.md)) | `no_file_in_a_home_lets_a_recovery_give_a_mark_and_a_word_for_that_serves_one_run` |
| K17 | Impossible | A false word that the old witness is gone looks like a true one ([journal](../decisions/what-no-node-can-tell.md)) | `known_issue_a_quorums_false_word_that_the_old_witnesses_are_gone_forks_nothing` |
| K18 | Impossible | With no later block in reach, a vouched image looks like a disk after a power cut ([journal](../decisions/what-no-node-can-tell.md)) | `known_issue_a_quorums_false_word_forks_nothing_while_no_later_block_is_in_reach` |
| K19 | Impossible | The lost block's seal looks like a retired quorum's forgery ([journal](../decisions/what-no-node-can-tell.md)) | `known_issue_a_lost_block_stops_a_fork_that_has_changed_its_validators` |
| K20 | Fixed | A word lives in one running process ([journal](../bugs/restarts/interrupted-vouch-leaves-its-word.md)) | `a_word_that_its_process_did_not_use_passes_to_no_other` |
| K21 | Fixed | No word erases a gap in the vote record ([journal](../bugs/restarts/vouch-overrules-a-joiners-mark.md)) | `a_word_frees_a_joiner_to_vote_but_does_not_make_its_record_intact` |
| K22 | Fixed | The gap is on disk before the first vote ([journal](../bugs/restarts/power-cut-after-first-vote-denies-loss.md)) | `a_home_that_lacks_votes_casts_none_before_its_disk_says_so` |
| K23 | Fixed | An unproven recovery needs `--accept-loss` ([journal](../bugs/recovery/k23-unproven-needs-no-word.md)) | `test_a_recovery_that_is_not_proven_safe_is_signed_only_with_open_eyes` |
| K24 | Fixed | An old home keeps a live mark of another branch ([journal](../bugs/recovery/k24-join-replaces-live-mark.md)) | `an_old_home_that_joins_an_abandoned_quorum_keeps_the_live_mark` |
| K25 | Fixed | Peers of 0.6.0 are refused ([journal](../bugs/restarts/k25-peers-without-marks.md)) | `no_answer_of_0_6_0_allows_a_join` |
| K26 | Open | A disk is refused. A fix for copied files worked, and was taken back since it refused true copies too ([journal](../bugs/restarts/k26-memory-folder.md)) | `known_issue_a_memory_folder_that_is_restored_without_a_reboot_holds_no_mark` |
| K27 | Fixed | No recovery keeps a block with a void payment ([journal](../bugs/recovery/invalid-kept-block.md)) | `no_recovery_keeps_a_liars_block_with_a_void_payment_or_a_future_stamp` |
| K28 | Fixed | No recovery keeps a block with a future stamp ([journal](../bugs/recovery/invalid-kept-block.md)) | `no_recovery_keeps_a_liars_block_with_a_void_payment_or_a_future_stamp` |
| K29 | Fixed | A draft runs no payment of a block that a rival may have replaced ([journal](../bugs/recovery/kept-block-runs-expired-payment.md)) | `a_draft_runs_no_transaction_of_a_block_that_a_rival_may_have_replaced` |
| K30 | Impossible | Fixed in protocol 5, which demands the tag after any loss. Frozen protocols [cannot change](../decisions/what-no-node-can-tell.md), so there validators withhold their votes, which they can only after 0.6.0's loss. A newcomer's choice of branch is K34 ([journal](../bugs/recovery/k30-loss-of-an-early-release.md)) | `a_loss_that_0_6_0_signed_with_slow_clocks_brings_nothing_back` |
| K31 | Impossible | Below protocol 4 the liar's block equals an honest one that the frozen rules accept. Protocol 4 refuses it ([journal](../decisions/what-no-node-can-tell.md)) | `known_issue_no_lost_approval_counts_below_protocol_4_after_a_loss_that_0_6_0_signed` |
| K32 | Open | [Scheduled calls now wait](../bugs/clocks/k32-quorum-boots-with-wrong-clocks.md), but timestamps still follow such clocks | `known_issue_a_quorum_that_boots_with_wrong_clocks_sets_nothing_off` |
| K33 | Impossible | A node that reaches only a retired quorum's history sees one that verifies ([journal](../decisions/what-no-node-can-tell.md)) | `known_issue_a_new_follower_that_reaches_only_an_old_home_takes_none_of_its_blocks` |
| K34 | Impossible | A recovery elsewhere changes no byte of the abandoned branch ([journal](../decisions/what-no-node-can-tell.md)) | `known_issue_a_new_follower_that_reaches_only_an_old_home_takes_none_of_its_blocks` |
| K35 | Fixed | An upstream node that is off no longer holds up the verdict ([journal](../bugs/recovery/misled-follower.md)) | `a_misled_follower_halts_although_one_upstream_node_is_off` |
| K36 | Does not happen | Not in the scripted forms. A lost change of roster was not tried ([journal](verdicts-on-forks.md)) | `a_validator_that_alone_took_a_stale_recovery_comes_back_by_itself` |
| K37 | Does not happen | Not with the last block. The one before it was not tried ([journal](verdicts-on-forks.md)) | `a_true_word_counts_although_the_only_holder_of_the_last_block_is_off` |
| K38 | Fixed | A node forgets a lost height once it learns of the loss ([journal](../bugs/recovery/k38-waits-for-a-lost-height.md)) | `a_node_that_learns_of_a_loss_and_a_later_term_at_once_waits_for_no_lost_block` |
| K39 | Impossible | A payment without the right tag looks like a replay of a lost one ([journal](../decisions/what-no-node-can-tell.md)) | `the_tag_is_required_for_good_even_if_no_clock_shows_that_time_was_lost` |
| K40 | Impossible | A new key whose machine has rebooted looks like a restored one that has voted ([journal](../decisions/what-no-node-can-tell.md)) | `test_slips_in_a_founding_need_no_vouching_and_it_cannot_be_repeated` |
| K41 | Fixed | Unreachable witnesses are named as such ([journal](../bugs/restarts/unreachable-witnesses-called-lost-marks.md)) | `peers_whose_witnesses_are_down_are_not_said_to_have_lost_their_marks` |
| K42 | Does not happen | The follower halts too ([journal](verdicts-on-forks.md)) | `a_follower_that_has_halted_a_fork_halts_too` |
| K43 | Fixed | Peers that connect late are asked for their witnesses ([journal](../bugs/operations/uncounted-remote-witness.md)) | `a_validator_counts_the_remote_witness_of_a_peer_that_connects_late` |
| K44 | Fixed | [Both of two nodes must agree](../bugs/clients/k44-one-of-two-fakes-a-success.md) | `test_one_of_two_cannot_fake_a_success_while_the_other_is_down` |
| K45 | Open | [A checkpoint no longer goes back, but a forged later one is still taken](../bugs/clients/k45-limits-of-clients.md) | `test_known_issue_one_liar_cannot_replace_the_checkpoint` |
| K46 | Fixed | [Every read catches up after a pause](../bugs/clients/k46-old-answer-after-a-pause.md). After one under 300 ms, an answer is right for the height that it names | `test_no_route_answers_from_before_a_pause` |
| K47 | Impossible | [Readers of both chains send the same bare height, so the clients check the chain instead](../bugs/clients/k45-limits-of-clients.md) | `test_a_successor_chain_and_its_predecessor_refuse_each_others_cursors` |
| K48 | Fixed | [The feed stops at a fold that has no postings](../bugs/clients/k48-feed-passes-a-fold.md) | `before_protocol_4_the_feed_stops_at_an_upgrade_that_may_merge_or_split_holds` |
| K49 | Fixed | [Each forked process has a slot of its own](../bugs/clients/k49-forks-share-a-slot.md) | `test_forked_processes_write_to_slots_of_their_own_whatever_their_ids` |
| K50 | Fixed | [A lagging node no longer denies a final block](../bugs/clients/k50-final-block-not-found.md) | `a_node_with_short_blocks_may_be_more_than_a_hundred_behind` |
| K51 | Fixed | [A read waits for a sealed block](../bugs/clients/k51-answer-without-checkpoint.md) | `an_answer_from_a_block_with_no_seal_gets_its_childs_or_is_refused` |
| K52 | Fixed | [The default is two minutes on every chain](../bugs/clients/k52-proof-age-follows-genesis.md) | `by_default_a_proof_may_be_two_minutes_old` |
| K53 | Fixed | [Pruning waits for the index](../bugs/followers/power-cut-gaps-statements.md) | `pruning_waits_for_the_index_of_statements` |
| K54 | Fixed | [The index checks its list of tables, and mends itself](../bugs/clients/k54-damaged-table-of-index.md) | `whichever_file_is_damaged_cut_or_lost_the_index_is_right_or_refuses_and_mends_itself` |
| K55 | Open | [Only the upgrade's own block still waits, and not in other members' feeds](../bugs/clients/k55-parked-account-stops-statements.md) | `known_issue_a_parked_account_holds_up_no_other_accounts_feed` |
| K56 | Fixed | [The index reads the balances again after the repair](../bugs/clients/k56-parked-account-has-no-statements.md) | `an_account_that_a_seed_could_not_read_has_statements_after_its_repair` |
| K57 | Does not happen | [On a full disk the indexer logged, refused and came back in three tries; the test covers only the reopening](../bugs/clients/k54-damaged-table-of-index.md) | `damage_that_shows_only_after_opening_costs_only_its_own_blocks_and_is_mended` |
| K58 | Impossible | [The dead URL may have shown a lost block or the client's own new payment](../bugs/clients/k45-limits-of-clients.md) | `test_a_client_reads_its_own_payment_after_a_loss_though_the_node_that_showed_it_is_down` |
| K59 | Fixed | [Pages of different lengths are cut to what they share](../bugs/clients/gap-on-one-of-two-stalls-mirror.md) | `test_pages_of_different_lengths_give_what_they_share` |
| K60 | Fixed | [The mirror waits for a standby](../bugs/clients/dead-mirror-blocks-its-twin.md) | `test_a_mirror_outlasts_a_standby_a_twins_lock_and_a_publication` |
| K61 | Fixed | [Peers fill the gap](../bugs/storage/replaced-disk-gaps-archive.md) | `peers_fill_as_much_of_a_gap_as_they_have_and_the_rest_is_counted` |
| K62 | Open | [Fixed for peers that restart, and for damage that shows before H. No peer keeps that state for a follower that is off](../bugs/storage/archive-copies-damage.md) | `known_issue_a_damaged_node_that_was_off_at_an_upgrade_gets_its_archive` |
| K63 | Fixed | [The archive follows a correction](../bugs/storage/k63-archive-lacks-correction.md) | `an_archive_keeps_the_blocks_of_a_correction` |
| K64 | Fixed | [A restore archives first](../bugs/storage/restore-erases-unarchived-blocks.md) | `a_restore_archives_a_history_that_was_set_aside` |
| K65 | Fixed | [A restore links only on request](../bugs/storage/restore-links-backup.md) | `test_a_conversion_of_every_byte_and_a_second_backup_take_little_room` |
| K66 | Fixed | [The file ends with its count](../bugs/clients/killed-balances-open-a-mirror.md) | `test_a_mirror_refuses_balances_that_have_lost_a_whole_line` |
| K67 | Fixed | [An export marks its first and last row](../bugs/import/known23-killed-export-imports.md) | `an_export_that_was_cut_after_a_row_is_refused` |
| K68 | Open | [Fixed for ids. The same refusal for memos was built, and stops ordinary files](../bugs/import/import-keeps-escapes-and-guards.md) | `known_issue_memos_joined_from_an_escaping_and_a_plain_source_are_refused` |
| K69 | Fixed | [A node mends its consensus data](../bugs/restarts/hot-backups-stop-the-chain.md) | `two_of_four_mend_ruined_consensus_storage_although_the_chain_needs_them` |
| K70 | Fixed | [Peers keep blocks while a node catches up](../bugs/storage/sync-that-never-ends.md) | `a_sync_that_takes_over_a_window_still_finds_its_next_block` |
| K71 | Fixed | [The restore goes on](../bugs/storage/killed-archive-restore-is-refused.md) | `test_pruned_blocks_are_read_checked_audited_and_restored_from_the_archive` |
| K72 | Fixed | [Linked files are not copied](../bugs/storage/k72-making-room-copies-links.md) | `making_room_copies_no_file_that_another_folder_has_too` |
| K73 | Fixed | [Damaged handovers raise a doubt](../bugs/recovery/k73-damaged-handovers-raise-no-doubt.md) | `a_home_with_damaged_handovers_leaves_the_snapshots_branch_in_doubt` |
| K74 | Fixed | [It needs `--drop`](../bugs/import/genesis-drops-decisions.md) | `no_genesis_folder_drops_a_way_back_unasked` |
| K75 | Fixed | [A missing setting means closed](../bugs/operations/k75-open-by-default.md) | `test_deployed_homes_ask_for_the_tokens_that_only_their_owner_can_read` |
| K76 | Does not happen | [No input leads to that point](../bugs/governance/known34-identity-of-zeros.md) | `no_encoding_of_a_point_hides_a_forgery_beside_it` |
| K77 | Fixed | A validator asks only the witness whose key it has ([journal](../bugs/restarts/k77-witness-and-validator-trust-anybody.md)) | `a_validator_trusts_only_a_witness_whose_key_it_was_given_or_has_used` |
| K78 | Fixed | [No help shows a token](../bugs/operations/k78-help-shows-token.md) | `test_no_help_shows_a_token_from_the_environment` |
| K79 | Open | [History stays with the former owner, except in four narrow cases such as a call under protocol 4](../bugs/clients/k79-history-follows-the-account.md) | `known_issue_under_protocol_4_a_call_does_not_give_an_accounts_history_away` |
| K80 | Fixed | [A page ends only at a call that its reader may see](../bugs/clients/k80-search-points-at-anothers-call.md) | `test_a_long_search_does_not_point_at_anothers_payment` |
| K81 | Fixed | [A missing setting is refused as a closed one is](../bugs/clients/k81-refusal-shows-a-setting.md) | `no_refusal_shows_which_closed_settings_exist` |
| K82 | Fixed | [A member reads its account by an alias](../bugs/clients/k82-own-account-by-alias.md) | `a_member_reads_its_own_account_by_its_new_number` |
| K83 | Fixed | [Long headers get a problem document](../bugs/operations/k83-headers-past-the-limit.md) | `test_headers_past_the_limit_get_a_problem` |
| K84 | Fixed | [A rebuilt home can take its old token](../bugs/operations/k84-rebuilt-home-strands-followers.md) | `test_a_rebuilt_home_takes_the_token_that_its_followers_have` |
| K85 | Fixed | [A follower reads a renewed certificate as it runs](../bugs/operations/k85-follower-keeps-old-certificate.md) | `test_a_follower_takes_up_a_renewed_certificate_as_it_runs` |
| K86 | Fixed | [Only the operators name the collector of fees](../bugs/checks/any-treasury.md) | `no_member_can_make_the_treasury_its_own` |
| K87 | Fixed | [A call is compared by meaning with every past decision](../bugs/governance/respaced-call-runs-twice.md) | `test_a_call_runs_once_however_often_it_is_asked_for_unless_the_operators_say_again` |
| K88 | Open | [Protocol 5 fails a call whose record would return with another exported value](../bugs/corrections/k88-return-is-not-tried.md). Protocol 4 is frozen, and renamed or unexported fields are left to the trial | `known_issue_a_return_garbles_no_record_that_is_written_after_its_lock_height` |
| K89 | Fixed | [Validators give such a block no vote](../bugs/governance/k89-leader-misuses-approvals.md) | `a_valid_block_that_misuses_approvals_gets_no_votes` |
| K90 | Impossible | [Such a module's sound issue looks like a faulty payment, and none is stored any more](../bugs/governance/k89-frozen-rules.md) | `a_sound_module_without_buckets_issues_money_and_declares_none` |
| K91 | Impossible | [The two ledgers have one root, and without those options the commands refuse](../bugs/governance/k89-frozen-rules.md) | `only_the_blocks_show_that_a_hold_was_placed_again` |
| K92 | Fixed | [The ceiling binds from protocol 5, and the command refuses before that](../bugs/governance/new-rules-ignore-signed-ceiling.md) | `the_ceiling_that_was_decided_last_binds_from_protocol_5` |
| K93 | Fixed | [A repair keeps the ceiling in force](../bugs/governance/repair-lifts-newer-ceiling.md) | `test_no_ceiling_is_ignored_or_lifted_unasked` |
| K94 | Fixed | [A tip needs a quorum that knows what it has run, or else every validator](../bugs/governance/k94-tip-misses-a-final-block.md) | `validators_that_restarted_after_voting_confirm_no_tip_before_that_block` |
| K95 | Impossible | [Later modules are fixed, and the host cannot supply an old one's error](../bugs/governance/k89-frozen-rules.md) | `the_overflow_of_a_huge_hold_in_0_6_0_is_found` |
| K96 | Impossible | [Protocol 4 has the fix, and a faster block is invalid before it](../bugs/governance/k89-frozen-rules.md) | `a_migration_ends_though_calls_add_more_items_than_both_ceilings_pass` |
| K97 | Fixed | [A block weight must fit the next migration's steps](../bugs/governance/light-blocks-stall-next-migration.md) | `a_block_weight_must_fit_the_steps_of_the_next_migration` |
| K98 | Fixed | [The review repeats each scheduled call of the examples](../bugs/checks/k98-job-never-ends.md) | `a_job_that_never_ends_is_found` |
| K99 | Open | Not reproduced. [One run at a quarter of the size, with a cold cache but no cap on memory, migrated in 72 s](../bugs/checks/k99-seen-once.md) | None |
| K100 | Fixed | [An account and its calls are read in parts](../bugs/checks/k100-correction-reads-account-whole.md) | `the_calls_that_correct_one_account_are_tried_in_bounded_memory` |
| K101 | Fixed | [No call blocks a module that the state shows to have run, and the rest is proved impossible](../bugs/governance/rollback-from-protocol-4-lapses.md) | `a_member_cannot_keep_out_a_module_that_protocol_4_replaced` |
| K102 | Impossible | [A late cancellation looks like none, and the command fails](../bugs/governance/k89-frozen-rules.md) | `test_a_cancellation_that_comes_too_late_fails` |
| K103 | Does not happen | [A stranger's body is refused before it takes room](../bugs/operations/members-fill-a-lane.md) | `test_no_strangers_body_pushes_an_upload_out` |
| K104 | Does not happen | [In all 13 lapses that were reproduced, the newcomer had not caught up, so they were right](../bugs/checks/k99-seen-once.md) | `a_change_of_roster_counts_only_those_who_confirm_shortly_before_it_locks_in` |
| K105 | Impossible | [The two that need no intent are found, and the others are right code for another intent](../bugs/checks/k105-planted-mistakes-pass.md) | `a_query_that_traps_once_a_limit_is_lowered_is_found` |
| K106 | Fixed | [Crossed calls are varied too, and deeper cases are those of K105](../bugs/checks/k106-three-features-pass.md) | `a_call_that_fails_only_with_three_features_at_once_is_found` |
| K107 | Fixed | [Each signer has a share of the shadow run](../bugs/checks/k107-member-starves-the-shadow-run.md) | `calls_on_a_large_account_take_a_bounded_part_of_the_shadow_run` |
| K108 | Fixed | [Invariants are added up part by part, and a fault of two calls is that of K105](../bugs/checks/k108-trial-of-large-accounts.md) | `the_trial_checks_the_invariants_of_a_large_account` |
| K109 | Impossible | [A wrong count fails, but a field that was set looks like one that was counted on](../bugs/checks/k105-planted-mistakes-pass.md) | `a_field_that_a_call_may_have_set_to_its_wrong_value_is_not_overwritten` |
| K110 | Fixed | [A quorum must confirm the node's tip](../bugs/checks/k110-verify-believes-one-node.md) | `test_a_node_that_no_quorum_confirms_gives_no_pass` |
| K111 | Fixed | [`migrate` compares every record, and what only new code gives is that of K105](../bugs/checks/k111-migrate-checks-only-money.md) | `migrate_refuses_a_conversion_that_changes_every_owner` |
| K112 | Fixed | [Traps and refusals of the return fail the rehearsal](../bugs/checks/k112-return-ignores-traps.md) | `a_call_that_traps_during_the_return_fails_the_rehearsal` |
| K113 | Fixed | [Examples have pots](../bugs/checks/k113-examples-have-no-pots.md) | `a_call_takes_the_money_of_a_pot_once` |
| K114 | Fixed | [`cargo test` demands examples, but for those of errors, and both messages are right](../bugs/checks/k113-examples-have-no-pots.md) | `test_an_accepted_kind_is_not_printed_as_a_problem` |
| K115 | Fixed | [The reference tries block F both ways](../bugs/checks/k115-next-layout-in-block-f.md) | `the_next_layout_may_be_decided_and_uploaded_in_block_f` |
| K116 | Fixed | [No member's call is signed as the schedule](../bugs/checks/k116-schedule-signs-members-calls.md) | `sound_rules_pass_also_if_they_drop_a_schedule` |
| K117 | Fixed | [A rehearsal waits for no quorum, and one small run matched its plan](../bugs/checks/k99-seen-once.md) | `on_a_chains_snapshot_it_waits_for_no_other_validator` |
| K118 | Does not happen | [The source paths differ, and two copies of a project give one hash](../bugs/checks/k99-seen-once.md) | None |
| K119 | Fixed | Its likely cause, forwarding by arrival, [is fixed](../bugs/pool/k119-expiries-on-60-validators.md). On 60 local validators 0.7.0 lost 7 and the fix none, in one run each. Its overruns are K127 | `a_late_accepted_call_is_sent_before_those_that_expire_after_it` |
| K120 | Impossible | With the budget full, [either queued calls expire or blocks overrun](../bugs/budget/payday-backlog.md) | `known_issue_no_payment_of_a_payday_expires_beside_a_validator_at_half_speed` |
| K121 | Open | A call on a parked item now gets `queued`. [A later obstacle or a long job](../bugs/pool/k121-accepted-sleepers.md) still breaks a 202 | `known_issue_a_call_that_is_accepted_before_its_item_is_parked_runs` |
| K122 | Fixed | Calls [wake before the repair](../bugs/pool/late-waking.md) | `a_call_with_two_blocks_left_after_its_repair_runs` |
| K123 | Fixed | A 202 [needs five blocks of life](../bugs/pool/k124-accepted-near-expiry.md) | `an_accepted_call_outlives_four_blocks_that_it_misses` |
| K124 | Fixed | A 202 [needs five blocks of life](../bugs/pool/k124-accepted-near-expiry.md) | `an_accepted_call_outlives_four_blocks_that_it_misses` |
| K125 | Fixed | A 202 [needs five blocks of life](../bugs/pool/k124-accepted-near-expiry.md). The 22 calls were not traced one by one | `an_accepted_call_outlives_four_blocks_that_it_misses` |
| K126 | Open | Shares outlast a restart, but [a new node knows none](../bugs/pool/k126-shares-after-a-restart.md) | `known_issue_no_payment_of_an_outage_expires_where_no_shares_are_known` |
| K127 | Open | Fast machines have [a factor of two to spare](../bugs/budget/replay-overruns-after-absence.md), and slow ones do not | `known_issue_full_blocks_fit_a_validator_that_slows_down_for_a_moment` |
| K128 | Open | Staged work [is still lost](../bugs/budget/lost-staging.md) | `known_issue_a_validator_that_restarts_after_its_report_keeps_its_budget` |
| K129 | Open | Such a block [looks like one that counts the slowest as absent](../bugs/budget/lying-leader.md), and the block weight was not lowered | `known_issue_a_lying_leaders_block_that_a_quorum_can_take_fits_the_slowest_validator` |
| K130 | Open | Equal, fast validators now replay in time. [A slow one does not](../bugs/budget/slow-replay.md) | `known_issue_a_validator_at_half_speed_replays_full_blocks_within_its_budget` |
| K131 | Open | Only fast machines have [the margin for it](../bugs/budget/many-return.md) | `known_issue_full_blocks_keep_the_budget_while_hundreds_of_validators_reconnect` |
| K132 | Fixed | Such steps [leave a wider margin](../bugs/budget/index-overrun.md), in the model | `a_stall_that_other_migrations_absorb_fits_the_budget_while_an_index_is_built` |
| K133 | Fixed | The retry [is staged](../bugs/budget/step-that-cannot-be-staged.md). The steps that are not run no module | `a_very_expensive_retry_of_parked_items_fits_the_budget` |
| K134 | Fixed | It [has a weight](../bugs/budget/k134-long-lived-outcomes-weigh-nothing.md) in protocol 5 | `a_long_lived_call_weighs_its_outcome` |
| K135 | Fixed | Long-lived ids [are not kept in memory](../bugs/budget/long-lived-ids-slow-every-later-block.md) | `only_the_expiries_of_short_lives_take_memory` |
| K136 | Fixed | The retry [goes first](../bugs/budget/retry-behind-jobs.md) in protocol 5 | `a_demanded_account_does_not_keep_staging_off_after_a_repair` |
| K137 | Open | A validator that has just caught up [holds the sweep back](../bugs/budget/pace-under-churn.md) | `known_issue_every_block_keeps_half_the_pace_after_a_short_restart` |
| K138 | Open | Returns [take blocks](../bugs/budget/pace-under-churn.md), since staged work is lost. No test counts those behind | `known_issue_a_validator_that_restarts_after_its_report_keeps_its_budget` |
| K139 | Open | [Shown in the model](../bugs/pool/k139-shares-by-size.md) | `known_issue_a_flood_of_heavy_calls_delays_only_its_member` |
| K140 | Open | [Shown in the model](../bugs/pool/k140-uneven-waits.md) | `known_issue_a_backlog_that_all_members_share_runs_oldest_first` |
| K141 | Fixed | A member [gets only a share](../bugs/operations/member-locks-out-operator.md). It was never reproduced | `each_member_leaves_room_for_the_next_and_all_leave_some_for_operators` |
| K142 | Open | Demands [take equal turns](../bugs/pool/known27-demands-delay-payment.md) | `known_issue_unsigned_demands_do_not_delay_a_query` |
| K143 | Fixed | A member [gets only a share](../bugs/operations/member-locks-out-operator.md) of a lane. It was not reproduced | `test_a_members_waiting_requests_leave_their_lane_to_the_others` |
| K144 | Impossible | Signed calls with a false root [waste the same view](../bugs/budget/lying-leader.md#unsigned-calls-k144) | `only_a_final_block_halts_a_node_over_inconsistent_state` |
| K145 | Does not happen | A large account [is counted at its end](../bugs/budget/k145-swept-passes-the-ceiling.md), and each block keeps the ceiling | `a_large_account_keeps_a_ceiling_on_items_and_is_counted_at_its_end` |
| K146 | Fixed | It [signs only at the tip of an informed quorum](../bugs/restarts/k146-votes-before-catching-up.md). The test fails with the cause put back | `restored_validators_that_a_late_answer_informs_fetch_its_blocks_before_they_vote` |
| K147 | Open | [Stored blocks wait for the peers' answers, but a draft's request still releases them](../bugs/recovery/k147-given-up-block-in-consensus-storage.md) | `known_issue_a_validator_that_is_asked_to_testify_applies_no_given_up_block` |
| K148 | Fixed | [Traced](traced-seeds.md) to K35. The follower now halts and names the remedy | `a_misled_follower_halts_although_one_upstream_node_is_off` |
| K149 | Open | [Each was one very dear step that was not staged](traced-seeds.md). Retries are staged now, but `features` 0 still overran once. The test is of a related case | `known_issue_a_very_dear_step_that_a_validator_could_not_stage_fits_its_budget` |
| K150 | Open | [Its build was never committed](traced-seeds.md), so it is untraced. The test is of a related case | `known_issue_a_very_dear_step_that_a_validator_could_not_stage_fits_its_budget` |
| K151 | Open | The late return [had more than f faults](traced-seeds.md). The low pace is traced only in part | `known_issue_each_single_block_of_a_migration_keeps_the_least_pace` |
| K152 | Open | [Not run again](traced-seeds.md). K35, the failing stager and the retry are fixed, and other unstaged steps are as in K149 | `known_issue_a_very_dear_step_that_a_validator_could_not_stage_fits_its_budget` |
| K153 | Open | The liar's blocks have a passing test. [The fifteen overruns are untraced](traced-seeds.md), and the test is of a related case | `known_issue_a_replayed_block_of_dear_steps_fits_the_budget_with_its_wait` |
| K154 | Fixed | [Both checkers](../changed-tests/changed-tests-tests.md) are corrected | `a_node_is_not_behind_while_every_holder_of_its_next_block_is_away` |
| K155 | Fixed | `disasters` [catches all three](../decisions/real-custody-in-the-simulator.md#planted-bugs) by seed 3, `ignore-mark` through an assertion of the signer. Seed 1419's excuse for one block is unchanged | `a_mark_that_follows_the_disk_without_a_word` |
| K156 | Open | [Both kinds of `chaos` overran again](what-is-still-untried.md), on an overloaded machine, and `outage.py` passed. The test is K127's, the likely cause | `known_issue_full_blocks_fit_a_validator_that_slows_down_for_a_moment` |
| K157 | Fixed | `load` [lists what it could not judge](../bugs/checks/k157-load-and-a-modules-own-rules.md), and passes a module's own rules only on the tester's word | `a_levy_does_not_pass_as_checked` |
| K158 | Fixed | `load` [no longer guesses](../bugs/checks/k158-load-guesses.md) at parked items or removals, and lists a correction's postings as not judged | `a_member_is_not_turned_away_before_its_removal` |
| K159 | Fixed | [The spare validators follow a pending roster](../bugs/operations/k159-spare-ignores-pending-roster.md). The limiter was fixed in 0.7.0, and no page can be sure of "may stop" | `test_no_more_may_fail_than_a_pending_roster_can_spare` |
| K160 | Does not happen | No stall was found, and [the same symptom came](../bugs/checks/k160-ten-blocks-sweep-nothing.md) from a sweep that passes converted items | `a_flood_is_refused_at_the_door_while_the_sweep_goes_on_and_the_brakes_work` |
| K161 | Fixed | [The test damaged a block that the node still had in memory](../bugs/checks/unchecked-write-to-a-bucket.md). Its check no longer retries | `test_pruned_blocks_are_read_checked_audited_and_restored_from_the_archive` |
| K162 | Fixed | [A module that misses its notice gets a longer one](../bugs/checks/k162-devnet-upgrade-lapses.md) | `test_a_module_that_misses_its_notice_gets_a_longer_one` |
| K163 | Open | [3,000 new seeds ran](seeds-of-0.8.0.md), and 61 failed. The test is of a failure that another seed found | `known_issue_a_slow_newcomer_keeps_its_budget_in_a_migration` |
| K164 | Fixed | [It ran and passed](traced-seeds.md), and stays out of CI for its length | `so_does_one_of_several_thousand_blocks` |
| K165 | Impossible | No fingerprint can cover all behaviour. [Ten more chains](../bugs/checks/k165-unpinned-paths.md) pin protocols 1 to 4 to 0.7.0's results | `a_repair_in_a_fold_is_pinned_under_every_released_protocol` |
| K166 | Open | [Four of the six triggers have a test](forced-triggers.md). The race in `devnet recover` and the limits on memory have none | None, since no bug is known |
| K167 | Open | [These need other machines or idle cores](what-is-still-untried.md) | None, since no bug is known |
| K168 | Open | [Most has been tried](what-is-still-untried.md), but no test of privacy met a converting account | None, since no bug is known |
