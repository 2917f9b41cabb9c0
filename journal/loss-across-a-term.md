# A loss could not be accepted if the lost blocks held a change of roster

Found by a model that wrote none of the code, on real processes, in three runs of three. Its control held.

**How it shows.** Every validator is restored with `--discard-newer` from before a change of roster. `recover draft --accept-loss` then exits with 4 for ever. Nothing is lost by that, and making the homes again gets past it.

**Cause.** The vote record is of a later term than the state, so the node has no voter, and never testified. Behind that lay a second cause: a restore keeps the handovers, so the recovery named a past term. A restore to before an earlier recovery had the same fault.

**Fix.** It testifies with no intact record, and names the highest block that it ever held. A loss that heard this process replaces the terms above its state. Their journals go before it joins the new term, and a note in the home carries that over a crash.

**Cost.** Such a recovery does not spread to restored validators, so `apply` must name them. A restored follower or newcomer needs a new home.

**Wrong guess.** Dropping the handovers and the record in `snapshot restore` is simpler. But a quorum that was restored would then forget how far the chain got, with nobody signing for it.

**Tests.** `a_loss_can_be_accepted_after_a_restore_to_before_a_change_of_roster` and `a_loss_can_be_accepted_after_a_restore_to_before_a_recovery`.
