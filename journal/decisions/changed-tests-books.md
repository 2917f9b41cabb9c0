# Tests that changed with the fixes to a bank's books

| Test | Change | Why it is as strict |
|---|---|---|
| `test_a_client_that_holds_a_lost_block_stops_the_fork_from_being_served` | A seal that the node cannot verify, for another block, must get `other-history` and no new checkpoint. It had to get 200 and a new one | The old answer was [the bug](../bugs/clients/checkpoint-of-next-epoch-is-void.md). The test still demands that such a seal halts nothing |
| Three tests in `test_keys.py`, `test_block_time.py` and `test_statements.py` | More steps and assertions | None was removed |
| The statements' Rust tests, and the mock node | They fill in the new fields, and answer two more routes | No assertion changed |
