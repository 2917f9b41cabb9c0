# Tests that changed with converting once and the peak

A model that wrote none of these changes compared the names of all tests from 42c22093 to a7f6c9b5, and read the diff of every existing test, fixture, checker, judge and fuzz target. It ran nothing, so "passes" below means that a test is no longer expected to fail.

A failing check may not be loosened, deleted, retried or renamed, nor get another load or seed. Three decisions allow replacing tests of the pace and the pool, if each keeps its faults, seed and load: the budget holds on a stated minimum machine; a 202 means a reserved place before the call's expiry; the least pace holds over a migration.

Paths leave out `crates/` and the group's folder. A source file stands for its inline tests.

## Still weaker

| File | What is weaker | What would restore it |
|---|---|---|
| `producer/tests/pace/crowd.rs` | [An overrun in a replay](../bugs/budget/replay-after-sample.md) became a limit, with no change to the product. Its test now demands the overrun. Those hosts had ordinary speed, the cause is inferred, and one overrun is unexplained | The expected failure and its row, or runs of the bad day with no such overrun |
| `README.md` | The row on a migration that pushes the ledger out of the page cache is gone. It had no test, and [the chosen rule](memory.md) has not run in its benchmark | The row, or a run on 8 GiB |
| `engine/tests/engine/registers/mod.rs`, `histories.rs` | Calls weigh more, so the opening has blocks of 35, not 70. Weight can cut the histories' blocks of 80 unnoticed. Only over 64 calls run on several threads | A larger block, and an assertion that it takes them all |
| `engine/tests/engine/registers/cases.rs` | The merge of many runs is tested on protocol 5 alone. Protocol 6 still makes runs for a pot | The same case with a pot |
| `engine/tests/engine/due.rs` | On protocol 6 it demands at least 9 merges, with five times the share. Protocol 5 keeps exactly 9 | The exact number |
| `pool/src/tests/room.rs` | `bytes_are_bounded` has twice the slack. The largest block's pool may take 1,200 MiB, not 512, which the manual states | The old slack, at least for 512 MiB |
| `scripts/fuzz` | The check of `archive` runs in eight parts that overlap by 100 runs. Its 120 seeds count in each, so about 150 of 200,000 inputs are skipped | An overlap of 200 |

## Rows that left the known issues

| Test, without its prefix | Verdict |
|---|---|
| `operators_get_all_the_time_to_sign_...`, `a_run_goes_on_without_the_provisional_option_...`, `a_run_audits_an_upgrade_on_nodes_that_prune`, `a_run_does_not_ignore_another_height` | They pass with the same steps. The last now demands a refusal, where either that or the new height would do |
| `a_valid_block_holds_no_more_than_the_capacity`, `a_validator_that_restarts_after_its_report_...`, `load_does_not_excuse_a_download_...`, `a_check_fails_an_archive_that_ends_after_...` | They pass with the same assertions |
| `a_stores_own_commit_spoils_nothing_that_is_staged` | It passes by holding the base, as the stager now does, and also demands that nothing is copied |
| `nothing_accepted_expires_while_blocks_hold_a_fifth_of_their_limit` | Allowed, by the meaning of a 202. The fuse is the same, but the leader now takes reserved calls beyond it, so blocks hold more than the name says. `a_leaders_fuse_keeps_out_no_call_with_a_reserved_place` shows that of the real leader |
| `a_backlog_drains_beside_a_validator_at_half_speed` | A limit, which the minimum machine allows: the modelled one needs 1.74 s where the minimum needs 1 s. The test demands the overrun. **That holds only if the bad day's half-speed host is above the minimum,** which no test can show |
| `an_overloaded_machine_keeps_up` | A limit, which the minimum machine allows: its disk must sync within half the budget. The seeds and faults are the same, and every checker but `budget` must pass |
| `a_replayed_block_keeps_the_budget_beside_...`; the page cache | Weaker, as said above |

No check that passed became an expected failure. Two are new, each with a row: a third of 160 leaders that take nothing, and 0.8.0's flood in a quarter of a block. `a_step_that_payments_have_lightened_...` still fails, and its row now ends at protocol 6, which its control supports.

## Another load or limit, and as strict

| File | Change |
|---|---|
| `sim/src/scenario/mod.rs`, `run/mod.rs` | A third of the seeds convert nothing before H, as all did. The others convert ahead, which is the default now, so fewer of their faults meet a long sweep |
| `sim/src/cluster/founding.rs`, `sim/tests/nodes/staging.rs`, `staging/liars.rs` | These tests convert nothing before H, and so keep their load. With honest weights the usual genesis holds about 100 transfers a block, not 520 |
| `sim/tests/nodes/staging/overruns.rs` | The same. A restart no longer loses staged work, so one test removes it. The 240 seeds of another run as twelve tests |
| `sim/tests/nodes/staging/expensive_steps.rs` | The same. The merge is timed on protocols 5 and 6 |
| `sim/tests/seeded/churn.rs` | 2,400 holds, not 2,000, since the migration took 79 of the 80 blocks that it demands. That changes a failing test's load, but to a longer one with the same bounds |
| `sim/src/workloads/overload.rs`, `sim/tests/nodes/overload.rs` | Calls have 1,490 bytes of padding, not 5,000, to weigh what they did |
| `sim/tests/nodes/overload/slow_validator.rs` | Blocks are sized by a real call's weight, to hold as many as before. The payday now judges overruns too |
| `engine/tests/engine/`: `blocks.rs`, `changeover.rs`, `fold.rs`, `loading.rs`, `parallel.rs`, `staging.rs` | Larger blocks, so that the same calls fit. A leader that is out of time may take 550 typical transfers' weight, where the old number came to 671 |
| `engine/tests/engine/capacity.rs`, `offline/src/machine/calibrate.rs`, `tests/test_capacity.py` | The highest capacity is 66,666, not 41,666, on purpose |
| `node/tests/golden.rs` | An unreleased message has one more field, and is pinned again |
| `sim/src/faults/liars.rs` | Liars lie about that field too, which takes one more draw |
| `sim/src/check/once.rs`, `workloads/payments.rs`, `cluster/process.rs` | They differ only for envelopes |
| `sim/src/workloads/envelopes.rs`, which is new | A third of its sends offer every other call, since no seed had split a payment over blocks, as its test demands |
| `admin/src/runbook/folder.rs` | One row had asserted the bug of `--provisional` |
| `tests/test_docs.py` | It asks `help` whether a command exists, so pages may name unlisted ones |

## Stricter

| File | Change |
|---|---|
| `pool/src/`: `tests.rs`, `tests/floods.rs`, `tests/network.rs`, `tests/order.rs`, `tests/filled.rs` | Blocks that hold less than nodes expect are back, with the leader that takes reserved calls |
| `producer/tests/pace/`: `main.rs`, `model.rs`, `cases/unstaged.txt`, `cases/README.md` | Lagging finality has a case again, and the tests of 55,000 calls judge the replay |
| `timekeeper/src/`: `budget.rs`, `lib.rs`, `log.rs`, `returns.rs`, `tests.rs` | A block's time always has its wait, and a download is bounded. A wait in catching up is counted, but still fails no run |
| `lab/src/`: `judge/budget.rs`, `judge/mod.rs`, `judge/replay.rs`, `judge/tests/budget.rs`, `report/mod.rs`, `report/text.rs` | The same, and no call may run under a used payment id |
| `scripts/outside-checker/`: `judge.py`, `plant.py`, `record.py`, `README.md` | Five more rules, each with a planted bug |
| `chain/tests/chain/abandoned.rs`, `state/tests/suite/patches.rs`, `sim/tests/seeded/unexcused.rs`, `tests/test_runbook.py` | The former known issues above |

## Only additions, new names or new signatures

Each keeps its inputs and assertions. Some expect "suspend" for "hold", or `--ask` for `--witness`. The test of an endless file moved from `tls.rs` to `pem.rs`.

| Folder | Files |
|---|---|
| `chain` | `tests/chain/archive.rs` |
| `cli` | `tests/upgrade_day/way_back.rs` |
| `clients` | `python/tests/test_client_liars.py`, `python/tests/test_client_reads.py` |
| `consensus` | `src/protocol/mod.rs`, `tests/network/toy.rs` |
| `docs` | `upgrade/drill.md` |
| `engine` | `src/calls/admission.rs`, `src/calls/signatures.rs`, `tests/engine/containment.rs`, `tests/engine/main.rs` |
| `fixtures` | `src/chain.rs`, `src/ledger.rs` |
| `fuzz` | `src/ledger.rs`, `src/main.rs` |
| `home` | `src/ceremony.rs`, `src/names.rs` |
| `lab` | `examples/transfer_blocks.rs`, `src/judge/tests/answers.rs`, `src/judge/tests/finality.rs`, `src/load/ask.rs`, `src/load/deliver.rs`, `src/load/job.rs`, `src/load/mod.rs`, `src/load/send.rs`, `src/load/session.rs`, `src/load/source.rs`, `src/load/watch.rs`, `src/network/founding.rs`, `src/record/file.rs`, `src/record/mod.rs` |
| `node` | `src/gossip/leaders.rs`, `src/pool/handle.rs`, `src/pool/statuses.rs` |
| `objects` | `src/lib.rs` |
| `offline` | `src/correct/tests/history.rs`, `src/correct/tests/unfinished.rs`, `src/fixture.rs`, `src/genesis/generate/tests.rs`, `src/rehearse/outlook.rs`, `src/rehearse/tests/mod.rs`, `src/rehearse/tests/schemas.rs`, `src/verify/tests/mod.rs`, `src/verify/tests/registers.rs` |
| `scripts` | `test-outside` |
| `server` | `src/access/tls.rs`, `src/extract.rs`, `src/payments.rs` |
| `signer` | `src/signer/tests.rs` |
| `sim` | `src/check/mod.rs`, `src/main.rs`, `src/record.rs`, `src/run/founding.rs`, `src/scenario/families.rs`, `src/workloads/keys.rs`, `src/workloads/mod.rs`, `tests/nodes/proposals.rs`, `tests/nodes/void.rs`, `tests/seeded/checkers.rs`, `tests/seeded/main.rs` |
| `state` | `tests/suite/edits.rs`, `tests/suite/warming.rs` |
| `statements` | `src/soundness.rs`, `src/store.rs` |
| `tests` | `alerts_test.yml`, `postgres.py`, `test_access.py`, `test_ceremony.py`, `test_clearing_privacy.py`, `test_corrections.py`, `test_dashboard.py`, `test_dashboard_jobs.py`, `test_every_block.py`, `test_health.py`, `test_statements.py`, `test_witness.py` |
| `trial` | `tests/trial.rs` |
| `types` | `src/api/excerpt.rs`, `src/api/verdict.rs`, `tests/golden.rs` |
| `vm` | `src/machine/tests.rs` |
| `witness` | `src/tests.rs` |
