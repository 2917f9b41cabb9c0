# Tests of storage and offline tools that changed for 0.8.0

| Test | Change | Why |
|---|---|---|
| `a_damaged_node_gets_its_archive_from_a_peer_that_has_restarted` | No longer expected to fail. Its check is the same | K62 is fixed |
| `test_the_chain_goes_on_from_a_last_block_that_only_a_snapshot_had` | No longer expected to fail. It waits for the next block, where it slept for 15 s and then looked | The hang is fixed, and a fixed time would depend on the machine |
