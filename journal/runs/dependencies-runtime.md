# The runtime and the API against their libraries

A model that had written none of the code read `vm`, `server`, `client`, `types` and the signature checks beside the source of the libraries
that they call, at the versions in `Cargo.lock`. Each fault has a test. Test paths are under `crates/`.

## An accepted module could overflow the native stack

A native overflow is a fault of the node, so one call would halt every validator. [metering.md](../decisions/metering.md) argued that our count
trips first, since it allows 8 bytes for each instruction, and wasmtime's limit was twice ours. Reading Cranelift's optimizer and
`regalloc2/src/ion/spill.rs` suggested ways past that. We measured each by the stack address that a host function sees, on x86-64.

| A function that calls itself | Native stack when our 512 KiB are used |
|---|---|
| Merges locals again and again, and uses them only through `select`, which is moved past the call | 877 KiB |
| Loops over `memory.copy`. Each copy's bounds and cards are computed before the loop | 1,456 KiB. A module of 1.4 kB passed the 1 MiB limit |
| Leaves 650 merged locals on the operand stack. No instruction that we count makes them | **2,965 KiB** |

| Option | Verdict |
|---|---|
| Count more for each frame, or refuse such modules | Both are protocol, and would change what released chains replay to |
| Turn the optimizer off | Not built. The third row owes nothing to the optimizer |
| Run again on a larger stack after an overflow | Not built. It needs a second compilation, and repeats the call's reads |
| **Raise the native limit to 6 MiB, and threads' stacks to 16 MiB** | It costs address space only. A call can run a conversion inside it, hence two limits in one stack |

wasmtime does not check that the thread has the room (`Config::max_wasm_stack`, `runtime/func.rs`), and rayon and tokio give 2 MiB.
The program sets `RUST_MIN_STACK` once, since ten builders would each have needed a size. This is still a margin of two over the worst
module that we could write, and no proof. Only code that the operators authorize can reach it.

Tests: `vm/tests/calls.rs`, `our_counter_stops_recursion_before_the_native_stack_ends`, which faults at the old limit.
`cli/tests/offline.rs`, `a_conversion_that_recurses_to_the_limit_fails_without_ending_the_program`, which aborts on 2 MiB threads.

## Should a ledger trust the alpha signature library?

Not as the only check between a stranger and other people's money. `commonware-cryptography-curve25519` has its own field
arithmetic, with 55 mentions of `unsafe` in its AVX-512 code, and its makers mark all of it alpha. We found no bug in
`signing/core.rs`: it draws a fresh seed, gives each signature a 128-bit coefficient, refuses unreduced scalars and clears the cofactor.
But its `is_identity` (`curve.rs`) also holds for (0, 0, 0), so one bad point that got past decompression could pass a whole batch.

The costs are projected from the table in [execution-speed.md](../decisions/execution-speed.md), at 3,000 transfers a second.

| Option | Cost | Who could use a bug |
|---|---|---|
| Everywhere, as in 0.2.0 | | Anyone who can reach the API |
| Nowhere | 125 ms of every follower's 2 s budget, as measured there | Nobody |
| **Only for blocks and forwarded transactions** | About 20 µs more for each transaction in an array, once, on the node that receives it: 6% of one core for the whole network | A faulty validator |

Its refusals are now confirmed by ed25519-zebra, so a wrong "no" cannot stop a node either. The remaining risk is a bug that accepts
a forgery, together with a faulty leader. Nodes without AVX-512 would then refuse that block. Removing the library is one line, in `has_wide_lanes`.

Test: `engine/src/signatures.rs` compares both libraries, now also with a point off the curve in every lane.

## Hanging up freed a bound, but not the memory

hyper drops a handler when its client closes (`proto/h1/conn.rs`, `mid_message_detect_eof`). The handler held a submission's share of
the door's 32 MiB, while the transactions stayed in a queue of 16,384 requests. So clients that timed out and retried on a busy node
were bounded only by the network. The share now travels with the transactions. Test: `node/src/pool/intake.rs`.

## `tx send` could call a payment refused that had run

Exit code 1 invites signing again. Each of these gave it, and each has a test in `client/tests/retry.rs`.

| Case | Now |
|---|---|
| A proxy answered 500 with a problem of its own, after passing the request on | Any 5xx is retried, and only a node's problem is final |
| The node took it, and a later request met a final error | The outcome is unknown |
| `--no-wait`: the first answer was lost, and the next node refused | The same logic as with waiting |
| `--signed`, repeated after its expiry on a node that no longer remembered it | The blocks are searched, as the Python client does |

## Examined and found sound

| Library and file | Question | Answer |
|---|---|---|
| wasmtime 48, `config.rs` | Can a proposal or the environment change a result? | Every feature is turned off before ours are turned on. The one variable read affects only backtraces, which are off |
| The same | Do the memories move? | They cannot grow, so the two kept addresses hold. Each reserves 4 GiB of address space |
| The same | Are traps told from faults? | Seven kinds of trap are results. Any other error, such as a failed mapping or an overflow, is a fault |
| wasmparser 0.254 | Can rewriting push a function past the parser's size limit? | No: 43,000 `memory.fill` or stores, and 130,000 `return`, all compiled |
| borsh 1.9, `de/mod.rs`, `de/hint.rs` | What does a false length allocate? | 1 MiB of bytes or 4 KiB of elements, and the error ends the decoding |
| The same | Has a value one encoding? | `de_strict_order` is on, and the fuzzer encodes all that it decodes again |
| hyper 1.13, `proto/h1/io.rs`; tokio-io-timeout 1.2 | Is an answer charged until it is sent? | Yes. The wrapper passes vectored writes on, so hyper queues the body and does not copy it |
| hyper, `proto/h1/conn.rs` | Does the header timeout cover an idle connection? | Yes: it starts when hyper begins to wait for a request |
| axum 0.8 | What else is lost when a client hangs up? | Nothing: blocking work keeps its turn, and a body keeps its room for as long as it exists |
| reqwest 0.13, `retry.rs`; hyper-util, `client/legacy/client.rs` | Can the client repeat a request unseen? | Only one that was never sent, or that HTTP/2 refused unread. Redirects are off |
| serde_json 1.0, `de.rs` | Can deep nesting overflow the stack? | No. Raw values are skipped in a loop, and typed ones stop at 128 levels |
| ed25519-zebra 5, `batch.rs`, `verification_key.rs` | Do a batch and a single check agree? | Both refuse unreduced scalars, take unreduced points and clear the cofactor |

ed25519-zebra does not wipe a dropped key. A node keeps its keys for its whole life anyway, and its unit forbids core dumps.

Not examined: arm64, and wasmtime's signal handler beyond its documentation.
