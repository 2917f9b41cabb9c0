# Existing tests that the fixes of the API changed

No assertion, workload or limit changed.

| Where | Change |
|---|---|
| `crates/ledger/types/src/api/excerpt.rs` | The stand-in ledger also plays the module, and names the accounts under `from`, `to` and `a` |
| `crates/node/server/src/routes/feed/page.rs` | The helper `read` is split, so that a new test can see the pages |
| `crates/ledger/engine/tests/engine/due.rs` | The helper `upgraded` is public |
