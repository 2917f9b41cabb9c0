# A restart forgot a client's checkpoint from a later term (K18)

- **Found by** a model that wrote the first fix, with a test on real processes. `node vouch` took a word for a backup after a restart.
- **Cause.** A seal that the node could not check was kept only in the process.
- **Fix.** Its height is stored in the home, until the node has served again.
- **Test.** `test_a_checkpoint_from_a_later_term_stops_vouching_after_a_restart`.
- **Cost.** After a forged checkpoint, the operator must also delete `claimed-height`.
