# Tests of storage and offline tools that changed for 0.8.0

| Test | Change | Why |
|---|---|---|
| `a_damaged_node_gets_its_archive_from_a_peer_that_has_restarted` | No longer expected to fail. Its check is the same | K62 is fixed |
