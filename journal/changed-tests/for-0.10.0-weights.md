# Tests that changed with protocol 7 and its weights

| Test | Change | Why it is as strict |
|---|---|---|
| `protocol.rs`: `the_newest_fingerprint_leaves_no_rule_out` | It hashes protocol 7. A new test pins protocol 6's bytes | Protocol 6's hash and length are the same |
| `motions.rs`: `a_binary_with_another_draft_stops_...`, `a_protocol_starts_exactly_...` | Expect protocol 7 | They schedule the newest |
| `protocols.rs`: `an_advert_is_pinned` | Lists protocol 7 too | The format is the same |
| `raise.rs`: `no_lying_leader_raises_a_chain_while_...` | The validator of the release before is on a chain of protocol 6, not 5. One case is new | That release has protocol 6, so a chain on 5 rightly raises itself to it |
| `test_rolling.py` | Expects protocol 7. The main test runs for 0.9.0 as well as 0.8.0 | It has one more case |
| `weight/table.rs`: `the_prices_of_protocol_6_are_pinned` | It asserts that the new counter's price is zero, and hashes the others. It names the large state by its parts, not by its bytes | The hash is the same |
| The same: `all_but_headers_weigh_the_disk_...` | Runs for protocols 6 and 7, with the same amounts | The threshold of 4 GiB has a test of its own in `genesis.rs` |
| Four literals of `Params`, and one of `Slot` | They name the new fields | No value changed |
| `.config/nextest.toml` | [Two chaos tests](../bugs/checks/chaos-return-beside-other-tests.md) run with no other network beside them | Their limits, faults, load and seed are the same |
