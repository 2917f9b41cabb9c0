# The cost of an item

**Decision.** The ABI stays: three calls an item, each as on a fresh instance. The gains come from the store, the instrumentation and the SDK, and none is a protocol rule.
An ABI of whole pages was built, and gained 1%. Against 0.6.0, `marrow-v2` measured 1.34 times cheaper on `standin`, where 1.4 was required and 2.5 hoped for.

## Method

The figure is the stager's processor time for an item, from the `upgrade_blocks` example. The machine was shared, and like runs one after another differed by up to 44%.
So the builds under comparison ran at the same time on the same core, on up to three cores and in up to three rounds. Eight copies of one program then agreed within 2%.
The slowest build ends alone with the caches to itself, which probably understates large gains. `scripts/benchmarks/item_cost.py` is for a quiet machine.

| Times cheaper than 0.6.0 | `standin`, 2 million accounts | `marrow`, 80,000 |
|---|---|---|
| The released `marrow-v2`. The header at F is 0.6.0's, under protocol 3 | 1.17 | 1.38 |
| `marrow-v2`, built with each release's SDK | 1.34 | 1.39 |
| The project that `runtime new` makes, built with each | 1.43 | 1.45 |

## The roofline

These are profiles of `standin` in core-ns an item, on cores that were about half as fast as quiet ones. The floor is an estimate.

| Part | Before | Floor | Why |
|---|---|---|---|
| `holdings` of `marrow-v1`, with its reset | 160 | 120 | That module is released, and only it may say what an old item holds |
| The new module's two calls, with their resets | 320 | 130 | About 650 units of gas with the new SDK, at 0.2 ns |
| SHA-256 of about 160 bytes, and of the branches | 95 | 65 | The kernel of sixteen lanes alone takes 59 |
| The operating system: one read and one write | 180 | 110 | The least in any profile was about 100 |
| The host's work on items | 310 | 80 | Three copies in, one out, and a comparison |
| Its work on pages and branches | 190 | 50 | If pages went straight to the file |
| **Sum** | **1,255** | **555** | |

So about 2.3 times is the limit, and 2.5 is out of reach while the old module audits every item. On `marrow`, hashing and the operating system alone took 37%.
Before the last two changes an item took 4,900 instructions besides hashing: 2,800 in Wasm, 1,500 for the item in the host, and the rest for pages.

## Each change

Each row is against the build before it. A dash means that it was not measured.

| Change | `standin` | `marrow` |
|---|---|---|
| Values stay in the old page until the new one is encoded, and runs cross branch records | 7% | 3% |
| The spool sums its bytes as it writes them, and prefetches nodes. It had read them back | 3% | 2% |
| A memo's start is found without stepping over its bytes, and long pages are hashed first | 0 | 7% |
| The host copies long inputs and outputs, and a card's overhang is whole lanes | 1% | 2% |
| A large item's cards do not stay listed for the rest of the run | -1% while none stayed, so a few do | 13% |
| Holdings are checked sixteen bytes at a time, and decisions are smaller | 2% | - |
| The SDK reads and writes records in registers. An account takes 2,879 gas, from 3,494 | 10 to 13% | 1 to 2% |
| The last pages are hashed in pairs, a memo is sought where the last one went, and runs are sized by bytes too (measured together) | 1% | 6% |
| Runs call copies of the functions that count gas in a local. Compiling took 15% longer | 3.5% | - |
| A run's items are sorted by length, so that branches are predicted | 2 to 5% | - |

## The ABI of whole pages

An item's result and gas must depend on that item alone, since the sweep, a payment and the offline migration meet it among different neighbours.
A module that owns the loop can carry a count in a local, and one that has the page in its memory can read the neighbours. No reset reaches either, and a sample of single calls catches only a cheat that always cheats.
So the host must write the loop and keep the page in a memory of its own, as runs do already. What is left to gain is one call that both converts and audits.

| Design | `standin` | `marrow` | A module that counts its calls gives three equal items |
|---|---|---|---|
| The module loops over the page | 5% | 6% | 0, 1 and 2 |
| The host loops, and one call converts and audits | 1% | 6.5% | 0, 0 and 0 |

The second would need a protocol rule, another path for single items, repairs and the inverse, and an audit that no longer starts from the stored bytes alone. That is too much for its gain.
Without it a new module has no new export for conversion, so 0.6.0 computes the same for it as this release does.

## What else lost

| Idea | Result |
|---|---|
| No marks, no stack counter and gas in a local, with error paths cut out and calls inlined. It is unsafe, and only a bound | 32% of the time in Wasm |
| Cards of 64 or 128 bytes; storing zeros without loading them; restoring by `memory.copy` | -3% to 0 on `standin` |
| One mark for a whole frame | -3%: more cards are restored |
| Short copies without a branch | 0 |
| Branch hints for marks, and for every forward branch | 0 |
| Pieces of 2 MB or less, to stay in the caches | No gain in the host's share of the profile |
| More inlining in modules | 3% less gas, for 2.4 times the code |
| Keeping the piece that the stager has converted ahead when a block arrives | At most four steps a block, by arithmetic. `very_dear_steps_that_a_validator_missed_fit_its_budget_and_it_catches_up` failed with it, and was not traced |

[experiments/item-cost](../../experiments/item-cost) has the larger ones.

## Wrong guesses

The copies were expected to give 1.4 times, and gave 7%. The reset had 80% of the samples in the run's loop, yet no cheaper way of doing it gained anything on small items.
The largest gain was in the SDK: Borsh passes each error through a function that cannot be inlined, which kept every field in memory.

The largest part left is the work on pages. Workers could write them straight to the spool, with no slot for each, for about 8% (estimated). That changes how staged files are pinned and synced, and was not built.

## Headers that differed

On a quiet machine the benchmark reported different headers for the fold of `marrow`. That was its own mistake: 0.6.0 staged 74 steps for the first block, and this build 127.
With the same steps, both give the same headers, staged or not. It now compares headers in a run of fixed steps. So in that case 0.6.0's cost covers three blocks, and this build's two.
