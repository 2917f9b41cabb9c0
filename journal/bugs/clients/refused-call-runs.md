# An operators' call ran, and was recorded as refused

Found by two models that wrote none of the code, each by itself. Under protocol 3 the last approvals of a correction and of an operators' call landed in one block, in that order.
The command exited with 3, the decision had a refusal and the feed said `failed`, but the call's currency existed. A repeat ran the call again.

**Cause.** A block runs the call before it counts the approval, and only the counting asked whether a correction runs under the hold. Pools judge by the state before the block.

**Fix.** `Governance::call` asks the same `guard` as the decision, and gives no call that it would refuse. This changes the result of such a block under protocol 3, which no release had yet.
Its table of rules, and so its fingerprint, stay the same.

**Twins.** None found by reading `carry_out`: every other action makes all its checks before its first write.

**Test.** `a_call_that_is_refused_for_a_correction_does_not_run` in `crates/ledger/engine/tests/engine/races.rs`.

**Cost.** None.
