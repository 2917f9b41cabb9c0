# Examples hid a trap in the cells

`runtime check` ran a module's cells only when a request read or guarded a register. So a call whose new record traps in `header_cells` succeeded in an example, although it fails on a chain.
A later query then failed with "the ledger stopped the call", which names no cause.

Examples now count the registers after every call, and pass on the trap's message. The test is in `crates/ledger/inspect/src/wasm.rs`.
