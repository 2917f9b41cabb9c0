# Three trials from the docs alone

A language model did each, with the packaged program, outside the checkout, before it had read any of the repository's
source, apart from what `runtime new` puts in a project. No person has tried them. Everything ran on one machine, over loopback.

## An author

It wrote two upgrades after `marrow-v2`. The first adds a payment limit to accounts, seizure to holds and suspension to currencies.
The second is a fold that drops empty holds and moves memos of over 16 bytes to entries of their own. Both were enacted on one
devnet under checked load, and `verify` held for both. The first had the same hash from a clone at a path with a space and an `é`.

| Planted mistake | Caught by | The message |
|---|---|---|
| A float | `runtime build` | Gave the line and a remedy |
| `std`; a layout number that does not rise | `runtime build` | Gave a remedy |
| No `converts`; a field added or two swapped under the old number; the wrong starting layout | `runtime check` | Gave a remedy |
| A panic on two holds | `runtime check`, `rehearse` | Gave the text, the line and the account |
| Lost cents | The same | Named no bucket or amount. `rehearse` and `migrate` now do. The reason on chain is part of the state, so it stays |
| An overflow in a setting's conversion | **Nothing** on a generated state, which has no setting. `runtime check` on the devnet's | The guide now warns |

Three faults mattered more.

**A rehearsal passed an upgrade that emptied 4,159 memos in the export.** Queries joined the two entries, but `export` sees one record at
a time. The mistake was not planted. `rehearse` compared answers only, and now compares rows too.

**An intended change could not pass.** The guide said to read the list and make sure that it had nothing else. That cannot be done: the
list stops at 100,000, and gave only the first changed field of each answer. Options, judged without building the losers:

| Option | Why not, or why |
|---|---|
| A switch that ignores differences | It also passes `swap-owner`, the bug that the comparison exists for |
| Accept a hash of the whole list | It changes with every snapshot, so people would paste it unread |
| Count by kind, and accept kinds by name | Chosen. The list is short, holds across snapshots, and operators can read it |

A payment limit made 40 calls fail, and thereby 62 balances differ. Accepting `balance` for that would hide a misplaced cent. So a
call with an accepted outcome is left out, and both sides run the block again.

**A module for the wrong layout could be proposed and authorized.** Only its upload failed, and it blocked the right one until it lapsed. On a real
chain that wastes a round of signatures. `upgrade propose` and `devnet upgrade` now refuse it first.

The guide also lacked how to change a setting's type, how to go from `Upgrade` to `Fold`, and where a migrated state's keys are.

## An author who re-keys

A fold after `marrow-v2` moves each hold under a prefix, adds an entry that ranks it by amount, and ends each account with an entry
of totals. The entry type became an enum. It compiled at the first try, and had the same hash from a clone at a path with a space and an `ü`.

On 5,000 generated accounts and four validators, at 100 transfers a second and 400 items a block, it took 13 blocks. All 2,548 writes
became final, none of 765 reads was wrong, and `verify` held. The largest account's totals and top rank equalled those computed from an
export. On a second devnet, a panic outside the validators' sample parked one account, the good module repaired it, and `verify` held.

| Mistake | Caught at first by | Now |
|---|---|---|
| A panic in `step`; two entries with one key; nine entries from a step; dropped money | `runtime check` and `rehearse`, with the account and the cause. The panic had its text and line | |
| The wrong starting layout | `runtime check`, with a remedy | |
| A memo inside a key | Nothing on `standin`, whose memos are short. `rehearse` on `marrow` | The guide names that profile |
| `export` reads the old key (not planted) | The project's tests. `rehearse` stopped with exit 1 and no report, and did not say whose code failed | A finding in the report, and exit 3 |
| No `find_hold` | The tests and `rehearse` | |
| No `store_hold`: a new hold cannot be found | **Nothing** | The project's tests and `rehearse` |
| No `remove_hold`: a released hold stays | **Only a test of the author's own** | The same |
| No `next_hold`: listings break | **Nothing** | The same |
| A release does not lower the total | A test of the author's own | The guide says that a rehearsal cannot see added data |

**Three broken modules passed their rehearsal.** `Book`'s methods default to the old key, so they compiled. The conversion was right,
and after the first block's calls `rehearse` compared only accounts, whose balances were right too. It now also asks for each hold that those calls
placed or released, and for the first page of that account's holds. It compares only the page's ids, so that accepting a changed memo does not hide a broken
listing. Methods without defaults would let the compiler catch this. That was not tried, since it changes the source of released modules.

## An operator

Four operators went through the ceremony, a rolling change of program, an upgrade with a parked hold, a pause, a lost quorum, a repair and a damaged disk.

| Tried | Result |
|---|---|
| The archive, bash completion, exit codes 0 to 5, the TLS proxy in both directions, `deploy` on two loopback addresses | As documented |
| The dashboard in Chromium: serving, migrating, paused, slow, stale, needs repair | Each had its banner, with no script error |
| Prometheus with the shipped rules | The parked item's alert fired. Those for a pause, stale and unreachable nodes and few peers were pending when their causes ended |
| Nine CSV files: semicolons, a title row, UTF-16, Windows-1252, an exponent, a totals row and others | The clean file's root, or the line and the cause. A script wrote them, not a spreadsheet |
| `STEPWISE_LOG=verbose` | Silenced the whole log, errors too. Now refused |
| A setting added at the end of `config.toml` | "expected 64 hex digits", since it fell under `[peers]`. The error now says so |
| Times in the JSON log | Were strings. Now numbers |
| Finding out whose validator is not ready | Nodes name it by identity, and the ceremony printed only operator keys. It now prints both |

Not tried: Grafana, which the available package sources lacked; installing the Debian package; running under systemd; zsh and fish.
The halted banner was not seen, because the damaged node had started again before the page loaded.
