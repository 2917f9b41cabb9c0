# Tests that changed with the fixes to a bank's books

| Test | Change | Why it is as strict |
|---|---|---|
| `test_a_client_that_holds_a_lost_block_stops_the_fork_from_being_served` | A seal that the node cannot verify, for another block, must get `other-history` and no new checkpoint. It had to get 200 and a new one | The old answer was [the bug](../bugs/clients/checkpoint-of-next-epoch-is-void.md). The test still demands that such a seal halts nothing |
| Three tests in `test_keys.py`, `test_block_time.py` and `test_statements.py` | More steps and assertions | None was removed |
| The statements' Rust tests, and the mock node | They fill in the new fields, and answer two more routes | No assertion changed |
| In `test_client.py`: `test_another_payments_outcome_is_not_taken`, `test_a_payment_leaves_a_node_that_is_cut_off`, one case of `test_the_blocks_decide_a_forgotten_payment`, and `test_the_feed_skips_nothing`. Both `test_only_a_success_counts_while_one_of_two_is_down`. `test_a_node_that_is_behind_gives_no_verdict`, the reader in `test_client_upgrades.py`, and the feed from a restored node in `test_banks.py` | They give `trust_either` | Each believes one of two nodes alone, which as a default was [K44](../bugs/clients/k44-one-of-two-fakes-a-success.md). The option is exactly the old rule, and no assertion changed |
| `test_one_of_two_cannot_fake_a_success_while_the_other_is_down` | It is no longer expected to fail | Nothing else differs from 0.7.0 |
| `test_a_mirror_refuses_an_opening_that_is_malformed_or_lacks_an_account` | Its file of one line has an `end` | `init` would refuse it otherwise, and the test is of the later stop |
| `the_parts_give_what_one_reading_gives_with_or_without_an_owner` | The expected text has its `end` | It still compares every byte |
| `test_a_validator_catches_up_after_a_short_pause_before_it_answers` | It is no longer expected to fail, and each pause lasts half a second at least | Its five blocks took longer than that, unless the validator lagged before its pause |
| `test_a_long_search_does_not_point_at_anothers_payment`, `a_member_reads_its_own_account_by_its_new_number` | They are no longer expected to fail | The second asserts more |
| `test_known_issue_one_liar_cannot_replace_the_checkpoint` | Its case of a lower checkpoint passes, and has moved to `test_a_checkpoint_goes_back_only_when_the_deciding_nodes_say_so` | That demands the very checkpoint that the client had |
| `test_a_members_mirror_follows_only_its_accounts_and_can_be_rewound` | One more assertion | None was removed |
| The fixture of `test_owners.py`, and `test_a_member_is_told_when_an_upgrade_gives_its_account_away` | The mirror must stop at the wrong upgrade, and the test is no longer expected to fail | The fixture demanded that the mirror pass it, which was [K79](../bugs/clients/k79-history-follows-the-account.md). The test now demands both of its alternatives |
| `test_one_liar_of_two_cannot_fake_an_outcome` in `test_paying.py` | Its nonce names its chain and member | The command now refuses the old nonce with so late an expiry, and would never meet the liar |
| `a_member_does_not_wait_for_the_repair_of_anothers_account` | It also reads with `owner` | The old case stays |
| `a_statements_index_counts_no_conversion_that_its_reader_cannot_see` | It passes the accounts' owner, which is nobody as before | `Numbering` now takes owners from its caller |
| `an_upgrade_that_moves_an_account_stops_both_members_and_its_history_stays_with_the_first` | Its case of an upgrade that passed the trial is now a known issue | Followers compared at every upgrade for that case, which a reviewer found too costly in plain use |
| `test_client.py`, `statements.rs` | Split into three files each | No test changed, and the planted bugs run against all three |
