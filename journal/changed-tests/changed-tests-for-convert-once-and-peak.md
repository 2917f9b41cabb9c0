# Tests that changed with converting once and the peak

A model that wrote none of these changes compared the names of all tests from 42c22093 to 74eebe62, and read the diff of every existing test, fixture, checker, judge and fuzz target. It ran nothing, so "passes" below means that a test is no longer expected to fail.

A failing check may not be loosened, deleted, retried or renamed, nor get another load or seed. Three decisions allow replacing tests of the pace and the pool, if each keeps its faults, seed and load: the budget holds on a stated minimum machine; a 202 means a reserved place before the call's expiry; the least pace holds over a migration.

Paths leave out `crates/` and the group's folder. A source file stands for its inline tests.

## Still weaker

| File | What is weaker | What would restore it |
|---|---|---|
| `pool/src/tests/room.rs` | `bytes_are_bounded` held the pool to 512 MiB for any block. For the largest it now allows 1,200 MiB, with twice the slack. That is on purpose, and the manual states it | A fixed bound again |
| `sim/tests/seeded/unexcused.rs` | The expected failure of a step that deletes an index runs on protocol 5 alone. Protocol 6 has the bug for a retired index and for a pot's runs, and no test shows that | The same scenario on protocol 6, with an index that is retired |
| `sim/tests/nodes/staging/expensive_steps.rs` | A merge of runs is timed on protocol 5 alone. Protocol 6 is timed as it stores the index whole, but still merges runs for a pot | A module with a pot in the simulator |

## Restored after this reading

| File | What had been weaker |
|---|---|
| `producer/tests/pace/crowd.rs` | [An overrun in a replay](../bugs/budget/replay-after-sample.md) had become a limit, with no change to the product. Runs on 60 machines then showed it again |
| `producer/tests/pace/main.rs` | So had [the payday's backlog](../bugs/budget/payday-backlog.md). The minimum machine allows that only if the bad day's slow host is above it, and it was not |
| `README.md` | Two rows without a test had gone before any run showed a fix. That of a fold on a slow disk is back. That of the page cache now names only the fold, as [those runs](../runs/where-the-time-goes.md#the-fold) found |
| `engine/tests/engine/registers/`: `mod.rs`, `histories.rs` | Calls weigh more, so blocks had 35 calls in place of 70, and weight could cut those of 80 unnoticed. Only over 64 run on several threads |
| `engine/tests/engine/registers/cases.rs` | The merge of many runs had been tested on protocol 5 alone |
| `engine/tests/engine/due.rs` | Exactly 9 merges had become at least 9. Protocol 6 keeps its larger share |
| `scripts/fuzz` | The eight parts of one check overlapped by less than its seeds, and skipped about 150 inputs |

## Rows that left the known issues

| Test, without its prefix | Verdict |
|---|---|
| `operators_get_all_the_time_to_sign_...`, `a_run_goes_on_without_the_provisional_option_...`, `a_run_audits_an_upgrade_on_nodes_that_prune`, `a_run_does_not_ignore_another_height` | They pass with the same steps. The last now demands a refusal, where either that or the new height would do |
| `a_valid_block_holds_no_more_than_the_capacity`, `a_validator_that_restarts_after_its_report_...`, `a_slow_newcomer_keeps_its_budget_...`, `load_does_not_excuse_a_download_...`, `a_check_fails_an_archive_that_ends_after_...` | They pass with the same assertions |
| `a_stores_own_commit_spoils_nothing_that_is_staged` | It passes by holding the base, as the stager now does, and also demands that nothing is copied |
| `nothing_accepted_expires_while_blocks_hold_a_fifth_of_their_limit` | Allowed, by the meaning of a 202. The fuse is the same, but the leader now takes reserved calls beyond it, so blocks hold more than the name says. `a_leaders_fuse_keeps_out_no_call_with_a_reserved_place` shows that of the real leader |
| `an_overloaded_machine_keeps_up` | A limit, which the minimum machine allows: its disk must sync within half the budget. The seeds and faults are the same, and every checker but `budget` must pass |

No check that passed at the start became an expected failure. `a_block_fits_the_budget_after_damage_...` passed for a while, and is one again. Two are new, each with a row: a third of 160 leaders that take nothing, and 0.8.0's flood in a quarter of a block. `a_step_that_payments_have_lightened_...` still fails, and its row now ends at protocol 6, which its control supports.

## Another load or limit, and as strict

| File | Change |
|---|---|
| `sim/src/scenario/mod.rs`, `run/mod.rs` | A third of the seeds convert nothing before H, as all did. The others convert ahead, which is the default now, so fewer of their faults meet a long sweep |
| `sim/src/cluster/founding.rs`, `sim/tests/nodes/staging.rs`, `staging/liars.rs` | These tests convert nothing before H, and so keep their load. With honest weights the usual genesis holds about 100 transfers a block, not 520 |
| `sim/tests/nodes/staging/overruns.rs` | The same. A restart no longer loses staged work, so one test removes it. The 240 seeds of another run as twelve tests |
| `sim/tests/nodes/staging/expensive_steps.rs` | The same. Its damage picks a segment that has grown since the last commit, since the newest can now be part of the state |
| `sim/tests/seeded/churn.rs` | 2,400 holds, not 2,000, since the migration took 79 of the 80 blocks that it demands. That changes a failing test's load, but to a longer one with the same bounds |
| `sim/tests/seeded/migrations.rs` | Two of its tests demand a wait in catching up that passes the budget. Those of churn did, and no longer meet one |
| `host/tests/accept.rs` | It waits until a library has raised the limit on files, which could undo the test's own limit |
| `tests/test_envelopes.py`, which is new | Its run of `load` failed on a block of 115 ms of 100 on a busy machine, and now ignores the budget. No test is to judge speed |
| `sim/src/workloads/overload.rs`, `sim/tests/nodes/overload.rs` | Calls have 1,490 bytes of padding, not 5,000, to weigh what they did |
| `sim/tests/nodes/overload/slow_validator.rs` | Blocks are sized by a real call's weight, to hold as many as before. The payday now judges overruns too |
| `engine/tests/engine/`: `blocks.rs`, `changeover.rs`, `fold.rs`, `loading.rs`, `parallel.rs`, `staging.rs` | Larger blocks, so that the same calls fit. A leader that is out of time may take 550 typical transfers' weight, where the old number came to 671 |
| `trial/tests/trial.rs` | A larger block, for the same reason |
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
| `chain/tests/chain/abandoned.rs`, `state/tests/suite/patches.rs`, `tests/test_runbook.py` | The former known issues above |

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
| `lab` | `examples/transfer_blocks.rs`, `src/judge/tests/answers.rs`, `src/judge/tests/finality.rs`, `src/load/ask.rs`, `src/load/deliver.rs`, `src/load/job.rs`, `src/load/mod.rs`, `src/load/send.rs`, `src/load/session.rs`, `src/load/source.rs`, `src/load/watch.rs`, `src/network/founding.rs`, `src/network/running.rs`, `src/record/file.rs`, `src/record/mod.rs` |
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
| `types` | `src/api/excerpt.rs`, `src/api/verdict.rs`, `tests/golden.rs` |
| `vm` | `src/machine/tests.rs` |
| `witness` | `src/tests.rs` |

## After the last full run

| File | Change |
|---|---|
| `cli/tests/devnet/roster.rs` | It waits for advice that names `--ask`, the new name of `--witness`. It still passes the old name |
| `sim/tests/seeded/checkers.rs` | The search for a barred call panicked on an ordinary transaction, which is in no envelope, and now passes over it. The three planted faults are the same |
| `tests/test_dashboard.py` | The slow validator had converted everything in the notice, so it limited no pace that the page could name. That test now runs with `staging_gib = 0`, and has the same assertions |

Other models read all three, and found them as strict.

The outside checker's planted fault "not found after the faults" took the middle one of all calls, and was missed when that was in an envelope. It now takes the middle single transaction, as it did before envelopes. **The judge does not demand that a file's calls are asked for again,** though it checks every answer that it gets for them. Another model found the change as strict.
