# A node said `pending` of a call that it never took

**Found by** a model that wrote none of the code, on 0.5.0. Polling another node than the sender's gave `unknown`, for an instant `pending`, and then `succeeded`.

**Cause.** A block's outcomes are filed before its state is served, and any outcome above the served height counted as `pending`.

**Fix.** It is `pending` only if a client sent it here, and otherwise `unknown`.

**Test.** `only_what_a_client_sent_here_is_pending_while_its_block_is_not_served` in `crates/node/node/src/pool/statuses.rs`.
