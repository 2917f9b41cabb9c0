# Tests that changed with the fixes to a bank's books

| Test | Change | Why it is as strict |
|---|---|---|
| `test_a_client_that_holds_a_lost_block_stops_the_fork_from_being_served` | A seal that the node cannot verify, for another block, must get `other-history` and no new checkpoint. It had to get 200 and a new one | The old answer was [the bug](../bugs/clients/checkpoint-of-next-epoch-is-void.md). The test still demands that such a seal halts nothing |
| Three tests in `test_keys.py`, `test_block_time.py` and `test_statements.py` | More steps and assertions | None was removed |
| The statements' Rust tests, and the mock node | They fill in the new fields, and answer two more routes | No assertion changed |
| In `test_client.py`: `test_another_payments_outcome_is_not_taken`, `test_a_payment_leaves_a_node_that_is_cut_off`, one case of `test_the_blocks_decide_a_forgotten_payment`, and `test_the_feed_skips_nothing`. Both `test_only_a_success_counts_while_one_of_two_is_down`. `test_a_node_that_is_behind_gives_no_verdict`, the reader in `test_client_upgrades.py`, and the feed from a restored node in `test_banks.py` | They give `trust_either` | Each believes one of two nodes alone, which as a default was [K44](../bugs/clients/k44-one-of-two-fakes-a-success.md). The option is exactly the old rule, and no assertion changed |
| `test_one_of_two_cannot_fake_a_success_while_the_other_is_down` | It is no longer expected to fail, and waits 10 s for Unknown instead of 300 | A right client uses all of that time, and the wrong one answered at once |
| `test_a_mirror_refuses_an_opening_that_is_malformed_or_lacks_an_account` | Its file of one line has an `end` | `init` would refuse it otherwise, and the test is of the later stop |
| `the_parts_give_what_one_reading_gives_with_or_without_an_owner` | The expected text has its `end` | It still compares every byte |
