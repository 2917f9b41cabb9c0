# `rehearse` compared no held call

Found by a model that wrote none of the code. With `upgrade hold --kind transfer` in force, a module that fails some transfers passed with no change listed. That is the state in which the runbook says to rehearse a fix.

**Cause.** The old side ran on the snapshot as it was, so its holds left the calls out, and the new side got only what the old side had run. The warm-up block learned its pace from the same emptied block.

**Fix.** `State::unhindered` lifts the holds and drops the pending upgrade. The old side and the warm-up start from it, and so does `State::rehearsal`, so the two sides differ only in their code.
The report's `outcomes` says how many calls were compared, and a rehearsal that was asked for traffic and compared none fails.

**Tests.** `held_calls_are_compared` and `a_rehearsal_that_was_to_compare_calls_and_compared_none_fails`.

**Cost.** A ledger on which no member owns an account needs `--rate 0`. One earlier test rehearsed on such a ledger, after a conversion that scrambles the owners, and passed with no call run. It has `--rate 0` now.
