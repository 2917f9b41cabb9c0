# A loss could not be accepted if the lost blocks held a change of roster

Found by a model that wrote none of the code, on real processes, in three runs of three. Its control held.

**How it shows.** Every validator is restored with `--discard-newer` from before a change of roster. `recover draft --accept-loss` then exits with 4 for ever. Nothing is lost by that, and making the homes again gets past it.

**Cause.** The vote record is of a later term than the state, so the node has no voter, and never testified. Behind that lay a second cause: a restore keeps the handovers, so the recovery named a past term. A restore to before an earlier recovery had the same fault.

**Fix.** It testifies with no intact record, and names the highest block that it ever held. A loss that heard this process replaces the terms above its state. Their journals go before it joins the new term, and a note in the home carries that over a crash.

**Cost.** Such a recovery does not spread to restored validators, so `apply` must name them. A restored follower or newcomer needs a new home.

**Wrong guess.** Dropping the handovers and the record in `snapshot restore` is simpler. But a quorum that was restored would then forget how far the chain got, with nobody signing for it.

**Tests.** `a_loss_can_be_accepted_after_a_restore_to_before_a_change_of_roster` and `a_loss_can_be_accepted_after_a_restore_to_before_a_recovery`.

## A power cut meanwhile

The three tests `a_term_is_given_up_whole_or_not_at_all_*` cut the power after each write to the home and the history, and after each removal of a journal. They found the first of these faults, and reading the second.

- The note is written before the recovery is stored. A cut between them removed the later term's votes and blocks, although the recovery was never taken. The note now names its recovery, and counts only if that is stored.
- A cut just after it was stored left the record of the highest block that was given up, which would hide the blocks in its place at the next restore. That is now removed at the next start too: `a_block_that_was_given_up_does_not_hide_the_one_in_its_place`.
