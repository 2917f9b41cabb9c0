# Resetting an instance

**Decision.** Injected code lists the 256-byte cards of memory that a call writes. Before the next
call the host restores those cards and whatever it wrote itself, and a wrapper resets the globals.

## The problem

Live and offline migration call a module in different orders, on different numbers of threads, and
across restarts. If anything survives a call, they disagree. In `experiments/wasm` it did, in an
ordinary Rust module: one item cost 2,249 fuel on an instance's first call and 1,955 afterwards, and after
1,680 trapped calls a valid item failed, as if each trap had left the stack pointer lower.

The sweep makes three calls an item, for some 800,000 items a block, so the cure has to cost well
under a microsecond.

## Options

From `experiments/wasm-reset`: ns for one small item's three calls, with 1 MiB of memory.

| Method | 1 thread | 8 threads | Exact |
|---|---|---|---|
| No reset | 285 | 37 | No |
| **List of dirty cards, shared marks** | **423** | **56** | Yes |
| List of dirty cards, every store marked | 529 | 70 | Yes |
| Map of cards, scanned | 517 | 67 | Yes |
| Lowest and highest address written | 784 | 100 | Yes |
| A whole batch looped inside Wasm | 339 | 44 | Could not resume after a trap |
| A real fresh instance, pooled | 17,100 | 5,900 | Yes |
| Copying all of memory back | 66,500 | 8,700 | Yes |

Fresh instances also scale badly: eight threads gave under three times the speed. Water marks took
55 µs with dlmalloc, which spreads its writes over the heap.

The product was then timed on `marrow-v2` with the `speed` example: best / median of ten interleaved
runs, in ns, on a machine at a load of about 55.

| Variant | An account | A hold with a 16 KiB memo | A transfer |
|---|---|---|---|
| 128-byte cards | 390 / 701 | 5,324 / 8,615 | 1,463 / 2,305 |
| **256-byte cards** | **334 / 672** | **4,726 / 7,330** | **1,509 / 2,422** |
| 512-byte cards | 384 / 705 | 4,165 / 6,858 | 1,481 / 2,488 |
| 256-byte cards, every store marked | 462 / 894 | 4,446 / 7,188 | 1,605 / 2,835 |

The card size hardly matters, and small items are the many. Sharing one mark between nearby stores
through the same pointer saves a quarter, which pays for its 40 lines of analysis. A call that does
nothing takes 40 to 80 ns, so entering the module is about a third of an item's time.

Marks cost no gas, so none of this is protocol.

## Why it is exact

- In the accepted feature set, nine instructions write memory, and nothing writes a table. Memory is
  fixed, and there is no start function.
- The list is in a second memory. The module was validated with one, so it cannot name it.
- The reset runs before a call, not after it. So a trap, an abort or a panic in the host cannot skip it.
- The crate has unsafe code in two places. One lends the ledger to the host functions. The other keeps
  the addresses of the two memories, which cannot grow and so never move.

A bump allocator suits this: its state is two words, and the reset frees everything.

## How it is tested

Ordinary modules make poor tests. In the experiment they missed three of seven broken resets. So the
test generates modules that keep state on purpose, in globals and memory, with stores of every width at
the edges of cards, and that trap midway. For 150 modules and 40 calls each, a reused instance must match a
fresh one in result, gas, writes and all of memory. A second test compares rewritten modules with their
originals.

The suite breaks the host's half in five ways and demands that the comparison notices. The rewriter's
half was broken once, by editing it:

| Planted bug | First failing seed |
|---|---|
| Globals not reset | 0 |
| Copies and fills not marked; 16-bit stores not marked; `i64.store32` not marked | 1; 1; 1 |
| A store's own width left out of the overhang | 2 |
| Shared marks kept across `else`; across `end`; into a `loop` | 2; 2; 25 |
| Shared marks kept after the pointer's local is assigned | 2 |

Nothing here has run on arm64.
