# A checkpoint from a later term stopped no false word (open in part)

Found by a model, testing [an earlier fix](client-cannot-stop-vouch.md) on real processes.

- **How it showed.** `node vouch` succeeded for backups from before a recovery or a change of validators, while a client showed them a later block. That block was replaced.
- **Cause.** A checkpoint carries no handovers, so the node could not check its seal, and ignored it.
- **Fix.** A validator that does not serve notes the height of such a checkpoint. It takes no word until it has reached that height or serves, and `node vouch` says why.
- **Test.** `test_a_checkpoint_from_a_later_term_stops_vouching_for_a_backup`.
- **Cost.** Whoever may use the API can forge such a checkpoint, and so hold up a true word. The operator must then shut the sender out and restart the node. A validator that needs no word is not held up.
- **Still open.** The node neither stores the height nor tells its peers, since one forged request would then stop every word for good. So a validator that the client has not asked in this run still takes a false word (`test_known_issue_a_checkpoint_from_a_later_term_stops_vouching_after_a_restart`). To close that, clients must keep the handovers behind their checkpoint, which was not tried.
