# Seven gaps in the fixes to `upgrade run` and to the archive's base

**Found** by a model, testing [those fixes](steps-outlive-their-inputs.md) from outside before their release.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `short-command-passes-failed-rehearsal` | A module that had failed its script was authorized | A short command line kept the earlier options only as a label, and rehearsed with the defaults | Step 3 refuses unless the command line has the inputs that the folder will note for it |
| `rehearsal-misses-a-pending-capacity` | `PASSED` for traffic that did not fit at H. A cancelled lowering failed the folder for good | The rehearsal counts a pending lower capacity, and the folder did not note that | It is one of the chain's settings for which steps 1 to 3 count |
| `runbook-ignores-rate-3000` | A rehearsal at 20 calls a second stood for 3,000 | An option with its default value counted as left out | The parser says which options were given |
| `repeated-rehearsals-notice-is-ignored` | A motion left 30 s where 40 s were asked for | Only the draft compared the notice with H | Step 5 compares them in each block, before it signs or submits |
| `changed-setting-strands-the-folder` | Every run asked for a new folder | Step 1 was repeated for a motion that had expired | A step that is repeated after the draft first asks whether the motion has ended |
| `base-with-bad-label-is-not-mended` | One bit lost the audit's snapshot | A base without a readable header was skipped unmended, and its JSON files had no parity | Such a base is mended first, and the parity covers those files |
| `old-folder-loses-its-go` | 0.9.0's `PASSED` became `BEGAN WITHOUT A GO` | 0.9.0 did not note the go | It is read from step 7's result. A go counts only if the watch never stopped |

**Not chosen.** The folder could keep the options and a copy of the script, and rehearse from those. But `--recorded` may hold a login, and a short command on upgrade day would start hours of rehearsing unasked.

**Tests.** The last four of `tests/test_runbook_inputs.py`, `a_bad_sector_in_what_describes_the_base_loses_no_snapshot` and `a_folder_of_0_9_0_has_the_go_that_its_steps_show`. They were written with the fixes, and not run without them.

**Scripts.** All seven hold. On a very busy machine two needed a later height: `old-folder-loses-its-go` was void at +35 and held at +90, and `rehearsal-misses-a-pending-capacity` first held only because its motion expired, and then for the right cause at +400.

**Cost.** Adding `--rate 3000` or `--seed 0` to a command line repeats the rehearsal once. A base whose header cannot be mended is read whole each time that it is the nearest one.
