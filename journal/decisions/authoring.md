# What an author gets

The first version's SDK worked only inside this checkout: its build was a shell script here, and its only conversion kept every
key. The next upgrade has to come from somebody else's repository. [docs/authoring.md](../../docs/upgrade/authoring.md) is the result.

## Getting the SDK to the author

| Option | Why not |
|---|---|
| A registry or a git dependency | The SDK is not published, and a module must still rebuild to its signed hash years later |
| A path to an installed copy | Cargo mixes the absolute path of a dependency outside the workspace into symbol names, which can reorder the module. `runtime build` refuses such a dependency |
| **Embed the source in the program, and copy it into the project** | Chosen. The project never gets a newer SDK unless its author copies one in |

`runtime new` copies the running version's own `layout.rs` and raises its number. A template would have repeated three layouts,
and a wrapper around the old types could not lose or change a field. All 12 pairs of starting version and kind of conversion were
built and tested once. CI builds four.

The compiler is pinned in `Cargo.toml`, and not in `rust-toolchain.toml`, which only rustup reads and which would make native tests
wait for that compiler too.

## Layout numbers collide

A project made from v1 gets layout 2, as `marrow-v2` has. Enacted on a chain that already runs v2, it would count as a change of
logic only, and misread every record. Nothing on chain looked at that case: the validators' trial sampled only conversions. Now the
trial also has code that keeps the layout's number read the sample, and compares the holdings. A schema hash in the manifest would
be exact, but released modules have none.

## Finding a float

The parser's message gives a byte offset in a stripped module, which tells an author nothing. A name section would give the
function, but with link-time optimization that is often just `execute`. So after a refusal `runtime build` builds again with line
tables, and names the innermost inlined frame that is in the project. Only a refused build pays for this.

## Keeping the released modules' bytes

v3 keeps holds under other keys, so the rules that it shares with v1 and v2 needed hooks. Either the released files would stop
matching their source, or v3 would repeat the rules for holds, or the hooks had to compile away. We tried the last first.

| Form of the hook | v1 | v2 |
|---|---|---|
| Making the currency calls generic | same | same |
| A currency passed by value to the prefetch hook | same | 2 bytes longer |
| An empty `count_holds(&mut header)` before the write | same | 10 bytes differ |
| A listing that carries a look-ahead between reads | 9 bytes shorter | 15 shorter |
| A listing as a closure | same | 15 shorter |
| Stateless hooks that each wrap one ledger call, with panics on their old lines | **same** | **same** |

That is why `store_counted` also writes the header. This will not work for ever. When it fails, keep the released files and their
source at the release's commit, and stop rebuilding them.

## Finding a re-keyed hold by its id

v3's calls must still name a hold by id alone, and list holds in order of id. These counts are worked out, not measured.

| Option | Entries for a hold | Reads to find one | Fault |
|---|---|---|---|
| Probe each currency in the header's counts | 1 | One a currency | A hold of zero needs no balance, so the limit of 32 currencies does not bound them. A listing must keep one hold of each in a heap of 1.8 MiB |
| An index entry for every hold | 2 | 2 | Doubles the entries of the busiest account, while its payments wait |
| **A marker only for holds in added currencies** | 1 or 2 | 1 to 3 | A listing merges two ranges |

The listing is stateless, so it looks at the head of both ranges for every hold. With a 16 KiB memo at one head, a page would read
it 100 times, and the heap frees only its newest block. `Ledger::next_key` reads into a block that is freed at once.

## JSON: ours or serde-json-wasm

[metering.md](metering.md#json-without-floats) chose our own reader because the library accepts invalid strings. We measured the
rest by putting serde-json-wasm 1.0.1 behind the SDK's three JSON functions and building `marrow-v2`.

As published, that module is refused: serde's default text for an unexpected value formats a float, and the library's error type does
not replace it. With two methods added to a copy of the library, the `speed` example gave these, as gas and the best of 201 passes:

| Call | Ours | serde-json-wasm |
|---|---|---|
| Prepare a transfer | 5,578; 0.55 µs | 7,674; 0.77 µs |
| Execute a transfer | 21,527; 1.27 µs | 23,623; 1.55 µs |
| Query an account | 9,483; 0.87 µs | 14,491; 1.20 µs |
| Export an account | 5,424; 0.43 µs | 9,241; 0.63 µs |
| The module, in bytes | 120,318 | 124,143 |

Half a microsecond a transfer would not justify 560 lines. Needing a fork does, as do the invalid strings. We keep ours.
