# One comparison for every network's records, calls and queries

**Problem.** A model that followed the guide wrote a second upgrade that reset a stored field, and `rehearse` and `verify` passed it. So did a module that removed `batch`.
The tools compared exported rows and five queries that they knew by name. Each earlier miss had added one more special case: the counts of holds, the first currency's row, and added fields of two answers.

**Decision.** `offline/src/compare/` serves `rehearse`, `verify` and `correction prepare`, and takes what it knows from the two modules' schemas.

| Was | Is |
|---|---|
| Rows alone | Every stored field, and the rows |
| The queries `account`, `hold`, `currency` and `hold_counts` | Any query, for each row that has its required arguments |
| `hold_counts` against the rows, and a fixed row for `MRW` | The author's invariants and examples |
| Added fields of two answers, with the calls before and after the upgrade | Every stored field of every account that the calls wrote |
| A correction's merge, by the fields of rows | Also by stored fields |

Two special cases stay. The paged list `holds` is compared page by page, since no schema says how a listing continues. Modules without a schema get Marrow's queries, and the old comparison of added answers.

| Option | Why it lost |
|---|---|
| Compare only stored fields, which needs no WebAssembly but the conversion | A wrong `query` or `export` would pass |
| Compare lone records, and load accounts a second time for invariants | Each account would be converted twice. The price of whole accounts is that the largest is in memory, as it already was in a fold |
| Mix a script into the sampled traffic | An added call fails on the old side, so all that follows it would differ. It now runs on a third copy |
| Fail an audit for a faulty module that a later one replaced | A chain could then never pass again. The fault is listed as mended |

## Planted mistakes

The model that wrote this also wrote two upgrades in a row, a limit and then a fold with a count, with honest examples and 20 mistakes. `rehearse` alone judged each.

| After | Caught | Newly caught |
|---|---|---|
| Fields, examples and invariants | 14 | |
| Requests near the examples (`runtimes/schema/src/probes.rs`) | 18 | An existing limit's `<=` became `<`, the operators could make a member's call, an existing call truncated its argument, and a call reset a count that was 0 in its example |
| A new limit needs an example that misses it by one, and no call may ignore 2^8, 2^16, 2^32 or 2^64 more | 20 | The first and the third of those in an added rule |

The first row's eight mistakes in the first upgrade were only run after the second row's change, but none was caught by a probe alone.
The wrong guess was that the old module's examples guard its calls. They guard one signer, one amount and one ledger.
The probes cost nothing that showed: `runtime check` took 0.4 to 0.9 s of processor time with them and without. They do not vary a block's time, so a deadline that is off by one needs its own examples.

## Cost

The ledger had a million `standin` accounts and 2,002,053 records. 0.6.0 and this build ran alternately with 0.6.0's modules and default options, on three cores of a busy 32-core machine. Each cell has the wall time of each run, and then its processor time.

| Command | 0.6.0 | With schemas |
|---|---|---|
| `rehearse` of `marrow-v2` | 19.7 and 16.2 s (47, 39) | 21.8 and 20.3 s (53, 51) |
| `rehearse` of `marrow-v3` | 25.6 and 24.4 s (59, 56) | 31.5 and 30.7 s (77, 75) |
| `verify` of `marrow-v2` | 15.3 and 14.7 s (37, 35) | 17.3 and 18.4 s (41, 43) |
| `verify` of `marrow-v3` | 24.5 and 22.2 s (53, 49) | 28.6 s (65). The second run was cut off by the script's time limit |

So the fields and two passes of invariants cost 11 to 25% of the wall time. The rehearsal of the fold also compares the largest account's calls now.
Its profile is flat: WebAssembly takes 30%, decoding and expressions 11%, and no function over 6%. Checking only the written accounts after the traffic would save one pass, and was not built.
