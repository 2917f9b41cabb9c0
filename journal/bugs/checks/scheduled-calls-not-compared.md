# A rehearsal ran scheduled calls, and compared none

**Found** by a model, testing 0.9.0 from outside (`rehearsal-compares-no-scheduled-call`). The end of a pledge cleared a limit, and the rehearsal that had run that very call passed.

**Cause.** Only the new side's clock moved, and only failures were counted.

**Fix.** The calls of each schedule that both modules have run under both, at the time when they are due, however far off that is. Their outcomes and writes are compared as any call's. Of over 18,000 an even sample is taken, and the rest is named under `NOT COVERED`. A schedule that is built anew must list the same accounts at the same times.

**Way not taken.** Blocks on both sides would end at different records, since the modules' calls weigh differently, and would run the schedules that only the new module has.

**Test.** `a_scheduled_call_is_compared_however_late_it_is_due`.

**Not fixed.** Calls from `--recorded` are still compared at the snapshot's time. The shadow run compares live calls at their own.
