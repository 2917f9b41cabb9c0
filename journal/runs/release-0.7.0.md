# The checks before 0.7.0's release

A model that wrote none of the fixes ran these. The builds were 8599f8c6, f09c8b4f, 8c3cf063, f2d7c09f and c3d61cf7, on five busy cores unless stated otherwise.

## The 123 scripts of earlier bugs

Each script shows one bug of 0.5.0 or 0.6.0 on real processes. Its control leaves the trigger out. A run is void if it never reaches the trigger. **No bug has come back.**

| Result | Scripts | Controls |
|---|---|---|
| Held, unchanged | 38 | |
| Held, with the set-up adapted | 69 | 104 |
| Held, unchanged, on a quiet machine, since they judge time | 7 | 3 |
| Void | 8 | 11 |
| Not run | 1 | 5 |

The controls that were not run are that of `may-stop-never-on-0.4`, and four that judge time. The void ones are those of the void scripts, and of `from-snapshot-drops-correction`, `known11-cut-record-passes-as-intact` and `proxy-refuses-recovery`.

| Script | Why it shows nothing now | The test that covers it |
|---|---|---|
| `hold-misses-batch` | `upgrade propose` refuses its module of 0.4.0 | `test_a_hold_on_one_kind_is_refused_if_the_code_could_hide_it_in_a_batch` |
| `kept-block-not-spread` | Its slow link no longer leaves one validator behind | `a_recovery_spreads_with_its_kept_block` |
| `known14-correction-twice` | `correction prepare` refuses its half-right module | `a_file_does_not_run_after_a_correction_that_it_does_not_know` |
| `replaced-correction` | The same | `a_correction_that_is_part_done_is_not_replaced` |
| `released-phantom-hold` | `correction send` refuses to run while calls are not held | `a_released_hold_that_only_the_wrong_fold_made_is_not_subtracted_twice` |
| `last-block-without-seal` | It missed its moment in every run | `a_crash_of_all_between_an_epochs_last_block_and_its_seal_stops_nothing` |
| `leavers-hold-last-block` | The change of validators lapses while the newcomers are down | `the_next_roster_fetches_an_epochs_last_blocks_from_those_who_left` |
| `restore-wipes-rival-history` | `node vouch` refuses the backups with which it makes a fork | `a_restore_refuses_a_higher_history_that_lacks_a_final_block_and_says_when_it_cannot_tell` |
| `may-stop-never-on-0.4` | It needs nodes of 0.4.0 | `test_the_yes_of_a_release_that_gives_no_leave_is_not_passed_on` |

### What was adapted

No verdict was changed. Void scripts were repeated up to four times, so the races among them held only once.

- Homes are open, faulty modules skip the trial, and upgrades get 50 or 60 blocks of notice, because validators that share cores compile slowly.
- A lost home also loses its machine's memory, and gets the manual's `node release --last-witness-is-gone` before a recovery. Without that step the recovery waits, which first made one control fail.
- Slow links turn slow just before a block. `lagging-node-false-exit-3` holds all calls before its correction, and `from-snapshot-drops-correction` gives `--drop holds`. Two scripts of `verify` give `--without-hold`.
- The unknown protocol is 5, and the stuck validator runs 0.6.0. `old-history-damage-wipes-node` runs under protocol 3, whose blocks are not compressed.
- Three conditions of the set-up went, which no longer occur: vote files that vanish during a backup, equal birthmarks, and a cut-off follower that answers 202.

Four scripts were broken in the first pass, and held in the second. `ipv6-name-never-connects` and `join-twice-never-starts` lacked the API's token.
`locked-change-blocks-cancel` and `long-polls-take-every-connection` shared their cores with a compiler: the upgrade lapsed, and two requests got no answer in 3 s.

## Formats and parsers

Protocol 4's fingerprint covered only its table of rules, so `engine/tests/engine/golden_4.rs` now pins a whole chain. It runs copies of the modules, since a rebuilt one would change every header.
The index of statements is pinned by its keys and values alone, for the same reason. [The list of formats](../decisions/pinned-formats.md) has the rest.

The witness's requests, `upgrade.toml` with its expressions, checkpoints, rates and the calls of `marrow-v4` had no fuzz target. Their scripted inputs found nothing, and no long campaign was run.
Three inputs still have no target. Libraries parse the TLS files and the files of the statements' database, and an offline tool's scratch files are read only by the program that wrote them.

## Containers

| Choice | Why |
|---|---|
| Marks are in the host's `/dev/shm` | A container's own is erased when it stops, so `docker compose down` would need operators to vouch. A volume is on a disk, which a restore could roll back |
| One volume for all nodes | With one each, the set-up would mount them where the image has no folder, and their ownership could not be checked without an engine |
| Nothing vouches automatically | A start script would also vouch for a restored volume |

`docker compose config` accepts the compose file, and hadolint the container file. `.dockerignore` admits every file that Cargo lists as an input of the program. No container engine was run.

## The main job

| Run | Build | Result |
|---|---|---|
| `scripts/demo` and `chaos` from a fresh copy of the source, each with and without remote witnesses, on six quiet cores | f09c8b4f | All four passed |
| `demo` from the unpacked Debian package | f09c8b4f | Passed |
| `demo --witnesses` after `cargo install --git` | c3d61cf7 | Passed |
| Both kinds of `chaos` at once, sharing five cores with other tests | c3d61cf7 | **Both failed,** each with two blocks over the 333 ms budget. The worst took 687 ms. They reported no other problem, and were not repeated |
