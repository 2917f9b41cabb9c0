# An amount with 100,000 leading zeros was admitted, and failed with an unlisted error

**Found by** a model that wrote none of the code, on 0.5.0. Two testers showed it under every version of Marrow's rules. No money moved.

**Cause.** Admission reads a call with 20 million gas, and a block reads it again with 10 million.

**Fix.** Admission refuses a call whose reading takes over three quarters of the block's limit. Bounding the digits in the SDK was rejected: it would not protect modules that are already enacted.

**Test.** `a_call_that_is_admitted_has_gas_left_to_run` in `crates/ledger/engine/tests/engine/blocks.rs`, which also admits the longest memo with every byte escaped.
