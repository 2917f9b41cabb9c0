# Nothing proved that a module's calls fit the native stack

**Found by** reading. It never showed. An overflow is a fault of the node, so one call would halt every validator. The limit of 6 MiB was [twice the worst module that had been written](../../runs/dependencies-runtime.md#an-accepted-module-could-overflow-the-native-stack).

**Cause.** We count a frame from the module's text, and the compiler decides its real size.

**Fix.** After compiling, `crates/ledger/vm/src/stack.rs` reads each function's real frame from the stack check in its prologue. A call takes at most 512 KiB times the worst ratio of real to counted, plus one frame.
If that passes the limit, a validator reports that it is not ready, even with `skip_trial`, and the upgrade lapses. `runtime check --snapshot` says so too. No block's result changes, and code that is in force already still runs.

| Module | Bound |
|---|---|
| Each of Marrow's | 194 KiB |
| The earlier worst, which was measured at 2,965 KiB | 3,075 KiB |
| The worst of 28 new ones, with 864 merged locals on the operand stack | 3,506 KiB |

**Test.** `the_bound_on_the_native_stack_is_just_above_what_a_recursion_takes` in `crates/ledger/vm/tests/calls.rs` compares the bound with measured stack addresses, for each form of prologue. So it fails if wasmtime changes those.
No module is known that reaches the limit, so `code_that_might_overflow_the_native_stack_is_not_ready_even_if_the_trial_is_skipped` tests the refusal with a lower one.

**arm64 (K10).** Its prologues are read too. `the_frames_of_arm64_are_read` has the forms that wasmtime 48.0.0 for arm64 gave, under qemu, for Marrow v4 and for frames of up to 72 KB. No node was run on arm64. On other processors the margin is all there is.

**Code in force.** A leader [leaves out a call that overflows](../operations/k10-a-call-halts-every-leader.md).
