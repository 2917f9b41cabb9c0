# The checks before 0.8.0's release

A model that wrote none of the fixes ran these.

## The main job, installed in three ways

Each way ran `demo` once, at low priority on 21 cores that other work kept busy. **All three passed every check,** with no block over the budget of 1,000 ms. None was of the release's last commit.

| Program | Commit | Build | Final payments | Slowest block |
|---|---|---|---|---|
| `scripts/demo` in a fresh clone | `50c874f8` | 9 min 35 s | 81,025 | 142 ms |
| From the Debian package of `scripts/package`, with the clone moved away | `50c874f8` | The same build | 81,389 | 195 ms |
| `cargo install --locked --git file://… stepwise` | `9d555824` | 4 min 25 s | 81,202 | 123 ms |

The three shared one target folder, so only the first compiled the dependencies. The package was unpacked and not installed, so its `postinst` and its service did not run. The archive's program has the same bytes.

**The first `cargo install` was void.** It compiled nothing, and installed the clone's older program under the newer commit's name. Its demo passed, which showed nothing. The row above is from a second install, after the workspace's crates had been removed from the shared folder.

## Updating from 0.7.0

`test_rolling.py` has 0.7.0's own program found a network and start a migration. It updates one validator after another under load, takes protocol 5 while the migration is open, and ends with `verify`.
One final payment at any time used to satisfy it. It now waits for one at each stage, and passed once so at `f8f1bb27`. It has no follower and no remote witness.

## Pins and data

- Protocol 5 has five pinned chains. They use eight of its nine rules. The ninth, on nonces after a loss, is the voters' and not the engine's. No rule was switched off to see a pin change, but the chains assert the effect of each, apart from a long-lived payment's weight and the order of retries.
- [The list of formats](../decisions/pinned-formats.md) names the pin of each new one.
- `released/make` no longer fitted the program, since it vouched for stopped homes. [It was changed](../changed-tests/changed-tests-for-0.8.0-release.md).
- 0.8.0's archive lacks the files that only trouble or TLS leaves: `shares`, `trusted-time`, `claimed-height`, `shown-seal`, `withdrawn.seen`, and those of a reserved state. It has no `former-owner/` record either, since a correction writes none. Other tests pin these.
- The modules do not contain the program's version, so the new number changed no hash.
- The archive was written by `4354c702`, with its files in memory. **The run of `make` before that, on disk, failed,** unlike two on earlier commits: in its first load, all four validators took 109 to 134 ms for one block, against a budget of 100. The machine's load was over 100 on 32 cores, and the overrun was not traced.
- All 19 tests of released data, from 0.1.0 to 0.8.0, passed in one run on that commit.
