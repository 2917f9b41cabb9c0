# No client could stop a false word

Found by a model, testing from outside on real processes.

- **How it showed.** `node vouch` succeeded for backups that a client was showing a later block.
- **Cause.** A node read `Stepwise-Seen` only while it served.
- **Fix.** A node that does not serve weighs a sealed checkpoint too, and a validator stores a seal that it lacks in `shown-seal`.
- **Test.** `test_a_clients_checkpoint_stops_vouching_for_a_backup_even_after_a_restart`.
- **Cost.** A validator that is behind syncs one small file for each higher seal that it is shown.
