# A full comparison of records costs what the modules take

`rehearse`, `verify` and `migrate` put every record to both modules: an export and its queries, ten calls for a `standin` account. The aim was to make them 2.5 times as fast with every check still made. **That was missed, and this entry says why it seemed out of the host's reach.** [A later design](../decisions/comparing-in-batches.md) proved that wrong.

## The floor

In `migrate` of 0.8.0, 43% of the processor time is inside the modules. They take 90,000 gas an account to read requests and write JSON, and a released module's bytes cannot change. A host that cost nothing would be 2.3 times as fast.

| Tried | Result |
|---|---|
| Calls of one kind in a row, for 256 accounts, so that the processor predicts them | 19.2 µs an account, against 17.3 when interleaved. No gain |
| All functions compiled as a run's lean copies, with the gas in a local | Medians of 1.9 and 2.2 µs for a query, against 2.0 and 2.3. About 5%, for a second compilation of each module |
| No counting of gas at all, as a bound | 1.6 and 1.8 µs. It would also miss a query that runs out of gas |

So more needs fewer calls or cheaper ones: a module that exports many records in a binary form, which helps only once both sides have it, or an audit that is split across machines.

## What changed

Each row is one run on two cores of a busy 2.8 GHz Xeon, in core-seconds. The new build had its upper crates at a low level of optimization.

| Run | 0.8.0 | Now |
|---|---|---|
| `migrate` to v2, a million accounts, with the compiled checks alone | 49.3 | 43.4 |
| The same, with the trial's runs of accounts and in one read | | 40.7 |
| `rehearse` v2, a million accounts | 76 | 65 |
| `rehearse` of the fold | 146 | 130, and it failed on a commit of 2.5 s |
| The same, again | 100 | 99 |
| `rehearse` v4 | 150 | 103 |
| `rehearse` of the fold, 0.44 GB of `marrow` | 70 | 64 |

- **`migrate` reads the ledger once,** 0.18 GB where it read 0.32. The comparison rides on the reference's pass, as in the other two tools. A module whose conversion fails is now compared too, and that result is dropped.
- **A fold's pages of headers stay in scratch** where entries are over four fifths of the ledger. Making one again reads every entry of its accounts. The `marrow` rehearsal read 6.3 GB where it read 8.4, although it ran one more block. On `standin` data they would double the scratch space for little.
- **The scratch space counts cells,** from a sample of converted records, and a fold's large accounts. For v4 a rehearsal announced 50 MB and took 190. It now announces 206.
- **A rehearsal runs the validators' own trial** on the first records and calls. Before, a difference that `--accept` excused passed the rehearsal and made the upgrade lapse.

In every rehearsal of the new build the worst block's commit took 0.5 to 2.5 s, against 22 to 40 ms in 0.8.0. A build without the changes to the tools was slow there too, on a smaller ledger. The cause is not known, and the fold's figures include it.

## Not done

The tools and the trial share their conversion of runs and their checks of fields, but the tools still compare calls with a driver of their own. It keeps each side's writes, so it sees faults that take two calls, and the shadow run does not. `rehearse` and `verify` still read the state three times.
