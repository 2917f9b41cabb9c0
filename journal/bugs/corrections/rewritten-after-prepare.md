# A correction overwrote a hold that was reused after `prepare`

Found by a model that wrote none of the code, as what [the first fix](reused-hold-id.md) left open. Without a hold on calls, a member released a hold after `prepare` and placed an equal one. The correction gave it the old memo.

**Cause.** The calls mark only what was rewritten up to their snapshot, and state keeps no trace of a write that leaves equal bytes. The runbook asked for a hold, and nothing held the operators to it.

**Fix.** A correction runs only if no call can have run since its snapshot.

- The file says whether its snapshot held all calls, and how many decisions it had. `correction propose` and `genesis from-snapshot --correction` refuse it after a lift or an operators' call, and `send` refuses while calls are not held.
- Nodes refuse those two motions while a correction runs under the hold, and either voids an open motion for a correction. The operators can always stop it first.
- After a stop and a lift, `prepare` writes the same calls again and reads the blocks up to its new snapshot. If a call that has yet to run would overwrite a record, it names the record, and the file stays refused until that has changed again.

Giving the right value without a hold needs a bit in every item or a list of all writes since H in state. That is a new item format, or a second write for each payment's, and was not tried.

**Under protocol 2.** Commands, pools and leaders refuse the same. A leader of 0.5.0 takes the lift, and then only this release's `send` stops.

**Test.** `a_hold_that_is_reused_after_preparing_is_left_alone` and the two tests after it in `offline/src/correct/tests/history.rs`, and `test_a_correction_runs_only_under_the_hold_of_its_snapshot` in `tests/test_motions.py`.
The first replaces the known issue's test, which gave the calls to the chain past every command.
The script of [`lagging-node-false-exit-3`](../clients/lagging-node-false-exit-3.md) and those of `verify` hold no calls, and now get `--without-hold`.

**Cost.** Payments wait for as long as a correction takes, unless the operators give `--without-hold` and take the old risk. A file of 0.5.0 must be prepared again, and 0.5.0 cannot read a new one.
Preparing an authorized correction again replays the blocks twice.
