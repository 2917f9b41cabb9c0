# Metering

**Decision.** We inject our own gas and stack counters, with our own analysis, into integer-only
modules. wasmtime only compiles and runs them.

## The problem

Gas decides where a sweep step ends and whether a call fails, so every node must count alike, for ever.
Stack depth must also end at the same frame everywhere. And a module that one node accepts must be one
that every node can run.

## Who counts

The first experiment (`experiments/wasm`) ran the same modules on nine releases of wasmtime.

| Probe | Fuel, 24-45 | Fuel, 46-48 | Fuel, 51 | Injected, in all |
|---|---|---|---|---|
| 1,000 migrations | 1,782,434 | 2,006,219 | 2,006,220 | 2,000,619 |
| `memory.copy` of 1,000 bytes | 6 | 1,006 | 1,006 | 1,005 |
| 1,000 turns of a loop, then a trap | 0 | 0 | 0 | 6,003 |
| Depth at stack overflow | 4,679-5,459 | 4,680 (arm64: 5,459) | as 48 | 481 |

So with fuel, upgrading the engine would fork the chain. Fuel also let 4,000 instructions without a
branch run on a budget of 10. The price of counting ourselves, in ns per transfer (best / median):

| Native | Wasm, no meter | Fuel | Injected inline | radix-wasm-instrument | finite-wasm's rewriter |
|---|---|---|---|---|---|
| 160 / 318 | 388 / 560 | 404 / 614 | 506 / 720 | 714 / 1,100 | 2,144 / 2,366 |

## Where to charge

The experiment used finite-wasm's analysis. The product does not, for two reasons. The place of each
charge decides the gas left at a trap, so a library's analysis would be protocol just as fuel would.
And it brings a second, older parser, which could disagree with wasmtime's. Our rule is one function,
`ends_a_run`. Three versions of it were timed on `marrow-v2` with the `speed` example, in ns, as the
best and the median of ten interleaved runs on a machine at a load of about 55:

| A charge after | One item's three calls | Gas | A transfer | Gas | Compile, best |
|---|---|---|---|---|---|
| Nothing (no instruction gas) | 333 / 640 | | 1,199 / 2,019 | | 164 ms |
| Each branch but `br_if` | 372 / 735 | 4,036 | 1,345 / 2,352 | 23,449 | 250 ms |
| **Each branch** | **334 / 672** | **3,494** | **1,509 / 2,422** | **21,527** | **274 ms** |
| Each branch, call and common load or store | 425 / 849 | 3,494 | 1,807 / 2,848 | 21,527 | 367 ms |

Paying across `br_if` was expected to be clearly faster. It was within the noise, and it charges up to
24% more for code that never runs. Exact gas at each possible trap costs about 20%, and buys nothing:
the gas must be the same everywhere, but need not be the least possible.

## The stack

The usual count for a frame is its locals and its operands. That does not bound a native frame.
Cranelift reuses a value that it computed before a call, so a function with one local and three operands
can keep 2,000 products alive. With frames counted that way (128 bytes, the locals and 4 operands),
the recursion test overflowed the native stack first. That is a fault, so one call would stop every node.

A frame now counts 8 bytes for each instruction that could make a value. This overstates large
functions a great deal, but the limit is 512 KiB, which is thousands of small frames. wasmtime's own
limit was twice that, which [proved too little](../runs/dependencies-runtime.md). A native overflow is still
reported as a fault.

## Valid is not the same as compilable

We assumed that limits on size and locals were enough. Modules built to sit at those limits said no.

| One function | What happened | Now |
|---|---|---|
| A `br_table` with 128,000 targets | Valid, but wasmtime refuses more than 65,520 | At most 4,096 |
| 45 KB: 500 locals assigned inside 1,000 nested `if`s, five times | Compiling passed a 6 GB limit and aborted | At most 65,536 merges |
| 39 KB: the same with 100 locals, seven times | 13 s and 3.4 GB | Refused too. A function at the limit takes 0.4 s and 120 MB |
| 128 KB of `br_if` | 11 s, 240 MB | Accepted |
| 126 KB of `memory.fill` | 5 s, 510 MB | Accepted |
| 128 KB of branch tables | 3 s, 360 MB | Accepted |

The first guess at a bound, bytes times locals, let the 3.4 GB case through. It stays, because it bounds
the values that branches carry. The most complex function of `marrow-v2` has 3,089 merges. A module
with fifteen of the slow functions would take minutes (a projection). That is safe, since compiling
happens before a validator says it is ready. Checking, which happens inside a block, took 2.3 ms for
`marrow-v2` and 30 to 60 ms for 1.9 MB.

## Gas is not time

| Work | ns per unit |
|---|---|
| Marrow's calls | 0.07 to 0.2 |
| Large fills; chains of division; an empty loop | 0.06; 0.17; 0.3 to 0.7 |
| A trap (10 µs, for 50,000) | 0.2 |
| One store in each 256 bytes of 1.5 MiB, with the reset (`marrow-v2-slow`) | 2.5 |
| Chasing pointers in 256 KiB, and in 16 MiB (first experiment) | 4, and 180 |

A memory of at most 4 MiB narrows the spread. We could charge for each card that a call dirties, but
then the way of resetting would be protocol. The rest is left to the pace of the sweep, which is set
by measured time.

## JSON without floats

serde_json brings float instructions, so a module that uses it is refused. The plan was
serde-json-wasm. Of 19 strings tried against serde_json, it read four that are not valid: two with raw
control characters, and two with something between the halves of a surrogate pair. It read
`"\ud83d\u0041\ude00"` as `A😀`. Account ids are exact bytes, so a signer's software and the ledger
must not disagree about which account a call names.

The SDK has its own serde reader and writer instead. Tests compare them with serde_json on every
character, on sequences of escapes and on damaged documents. Unknown fields are errors without an
attribute that an author could forget. A 128 KiB call that is dense with escapes ran out of gas before it
could be told that its memo was too long, so `prepare` has twice the gas of `execute`.

## Amounts

v1 was to store 64-bit balances. But an account with three holds of 2^63-1 is within every stated
limit, and a credit that fails on overflow is a rule that v2 would have to keep for ever. Both versions
now store 128-bit sums in as few bytes as they need. A typical v1 header has 36 bytes where fixed 64-bit
fields would take 48, and no transfer or release can overflow.

Holdings count each asset's original smallest unit. One scale for all assets, such as 18 decimals,
would overflow 128 bits for large supplies, and `holdings` cannot read a currency's settings anyway.

## Every limit, price and encoding

These details were true when the manual was shortened for 0.7.0, and are too rare for it.

This cannot see money that goes to the wrong account. A module without the section `stepwise-buckets` runs unchecked. So protocol 3 refuses its upload, and
`upgrade propose` refuses it under protocol 2. The SDK always writes that section. `marrow-v1` has none, but the host knows its buckets, and checks it from protocol 3 on.

The custom section `stepwise` is the manifest, 38 bytes: the ABI version, flags (1: converts, 2: also
gives holdings of the previous layout, 4: converts by a fold, 8: its `convert` is *located*), the layout, the previous layout, and a
name padded with zeros.

The section `stepwise-registers` declares indexes, sums and pots, which need protocol 4. It has 8 slots of 36 bytes, and the unused ones are zeros. A slot is a number from 1, a kind (1: index, 2: sum, 3: pot),
the length of a key, flags (1: entries feed it, 2: starts empty, 4: a schedule, 8: the module needs it complete), and a padded name. A *located record* is a 16-bit layout, the settings byte, the lengths of the key and of the id, those two, and the body. An entry's id is empty.

The section `stepwise-rate` has 73 bytes, which are zeros unless the module declares a rate. Otherwise they are the old and the new asset in 32 padded bytes each,
the rate's digits as a number of 8 bytes, and how many of those are decimals.

The section `stepwise-buckets` has 8 slots of 34 bytes, and the unused ones are zeros. A slot is a role (1: money, 2: sum,
3: detail), the bucket's decimals below the asset's unit (up to 18), and its name padded with zeros. A section of any other form counts as absent.

| Export | Input | Output | Gas limit |
|---|---|---|---|
| `prepare` | Call | Up to 64 places to prefetch, each a short id and a key | 20 million. A node refuses a call that takes over 7.5 million, since `execute` reads it again |
| `execute` | 0 and a member's id, 1 for the operators, or 2 for a scheduled call; call | The assets whose totals it may change, as shorts. The first 4 KiB are read | 10 million, and as much for the check of totals |
| `kinds` (optional) | Call | The kinds of call inside it, as shorts, for a motion that holds one kind | 20 million |
| `query` | Request | One line of JSON | 50 million |
| `convert` (if it converts, and not by a fold) | Item, old body | New body | 5 million |
| The same, if it is located | Located record | New body; up to 8 gifts, each a pot's number, a short key and a holding; the gifts' length in 32 bits | 5 million |
| `cells` (if it has an index or a sum) | Located record | Up to 8 of: a register's number, a term (0: listed, 1: plus, 2: minus), a short key, and for a sum a 128-bit amount | 2 million |
| `revert` (optional, beside `convert`) | Item, new body | Old body. Only a provisional upgrade calls it | 5 million. The check of one call's writes may use 10 million in all |
| `fold_begin` (if it folds) | A byte that is 1 in the settings account, old header | A zero byte, accumulator | 5 million |
| `fold_step` (likewise) | Optional accumulator (present), key, old body | Up to 8 of: key, optional body (present); a zero byte; accumulator | 5 million |
| `fold_finish` (likewise) | Accumulator | The same, with the new header in the accumulator's place | 5 million |
| `holdings` | Item, body | Up to 256 of: short asset, short bucket, 128-bit amount | 2 million |
| `import` | Optional header, row | Optional header (present), key, the entry's body if the key is not empty | 20 million |
| `export` | Short id, item, body | One line of JSON, or nothing | 20 million |

| Of a module | Limit |
|---|---|
| Size | 2 MiB |
| Memory | Fixed, 256 KiB to 4 MiB |
| Registers; a register's key | 8; 64 bytes, or 40 in a pot or an index of entries |
| Functions; types; table slots | 4,096; 512; 4,096 |
| Imports, exports, globals, data segments, element segments | 64 each |
| One function: size; parameters; locals | 128 KiB; 32; 512 |
| One function: nested blocks; operands; targets of a branch | 1,024; 1,024; 4,096 |
| One function: bytes times (locals + operands) | 4,194,304 |
| One function: the sum over its blocks of the assignments in each, up to its number of locals | 65,536 |

| Of a call | Limit |
|---|---|
| Account id; sub-key; body or accumulator | 255 bytes of UTF-8; 64 bytes; 64 KiB |
| Input; an answer or a row | 256 KiB; 512 KiB |
| Reads; writes | 1,024; 256 |
| Guards, and takes from pots | 256 together |
| A reason or a panic's message | Cut to 200 bytes, with control characters as spaces |
| Call stack | 512 KiB. A frame counts 128 bytes, and 8 for each local and for each instruction of its function other than `local.get`, `local.set` and `local.tee` |

| For | Gas |
|---|---|
| Entering a module | 500, and 1 for every 4 bytes of input |
| `block`, `loop`, `else`, `end` | 0 |
| `call`, `br_table` | 8 |
| `call_indirect`, division, remainder | 16 |
| `memory.copy`, `memory.fill` | 32, and 1 for every 4 bytes |
| Any other instruction | 1 |
| `get`, `next` | 2,000, and 1 a byte of id, key and what is returned |
| `put`, `delete` | 4,000, and 10 a byte of id, key and body; 2,000 more for an entry |
| `block` | 216 |
| `register` | 2,000, 10 a byte of the request, and 1 a byte of the answer |
| The check of totals | Each call of `holdings`, and 10 a byte of its output |
| A trap or a panic | 50,000, up to the limit |

Each run of instructions without a branch is paid for before it starts, so a trap pays for its whole
run. A call that runs out of gas uses exactly its limit.

Gas bounds work, not time: ordinary code takes about 0.1 ns a unit, and scattered stores over 20 times that. Compiling `marrow-v2` takes about 0.2 s, and a module near the limits can take minutes.
`cargo run --release -p stepwise-vm --example speed` times each entry point.

A call gets 6 MiB of native stack, so a program that embeds `stepwise-vm` should give its threads 16 MiB. On x86-64 a validator works out the most that a module's compiled frames can take, and is not ready for one that could pass that. Marrow's take 194 KiB at most.
