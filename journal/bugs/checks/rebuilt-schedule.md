# A schedule that was built anew passed when wrong, and failed when sound

**Found** by a model that tested the first fixes to the verdicts from outside.

| Script | What happened | Cause |
|---|---|---|
| `rebuilt-schedule-wrong-time-goes-live` | A pledge that was made for a day in the notice ended seconds after the upgrade, and every check had passed | Times were compared once, by the rehearsal, for the records of the snapshot. The trial, the shadow run and `verify` compared bodies and not cells |
| `sound-rebuilt-schedule-fails-rehearsal` | A sound schedule with a longer key failed if records were due at one time. 0.9.0 passes it | The rehearsal paired the cells of both schedules by their order |

**Fix.** Wherever a record is compared with its conversion, `Timetable` compares its times in each schedule that both layouts name and that is not carried on. That is the full trial, the shadow run, the trial of a repair, a rehearsal's records and writes, `migrate` and `verify`. The pairing by order and the count of records are gone.

**Rejected.** The host could fail such a conversion, as it does for a register that is carried on. But an author may mean to move the times, and can now declare `schedule.NAME`.

**Tests.** `a_schedule_that_is_built_anew_keeps_the_times_of_stored_and_of_written_records` in the trial, three in `rehearse/tests/depot.rs`, one in `verify/tests/depot.rs`, and the modules `depot-2-relisted` and `depot-2-early` in `tests/test_depot.py`. No test has a repair or a fold that builds a schedule anew.

**Cost.** Such an upgrade asks both modules for each record's cells once more in these checks. That was not timed. Other upgrades do no more work.
