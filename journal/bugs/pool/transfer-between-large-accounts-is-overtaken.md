# A transfer between two large accounts was overtaken

Found by a model that wrote none of the code, on 0.5.0.

**How it showed.** An account sent all its money to another large one, and then a cent to a small one. The cent went first, and the transfer failed for good.

**Cause.** The pool let both go once the payer was converted, and the leader left the first out again for its receiver.

**Fix.** `node/src/pool/waits.rs` remembers which large accounts each call has waited for, and keeps it back while an earlier call that waited for one of them cannot run. Asking for all accounts at once is not enough, since the receiver's job may be longer.

**Test.** `a_transfer_to_a_larger_account_is_not_overtaken` in `crates/testing/sim/tests/nodes/fold.rs`, under protocols 2 and 3.

**Cost.** A waiting call can wait for the job of an account that it does not name. For each waiting call, the pool converts its other old accounts once to see whether they are large.

A call that arrives after the payer's conversion is not kept back. Keeping it would let one busy account wait for each large account that it ever pays, and no order is promised for calls that did not wait.
