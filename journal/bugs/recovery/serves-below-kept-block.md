# After an accepted loss, nodes served before the kept block had run again

Found by a model that wrote none of the code, on real processes, in 5 runs of 7.

- **How it showed.** The feed refused a bank's cursor. The bank undid the block, read on until it had caught up, and made the payment again. Then the kept block ran, so it had paid twice.
- **Cause.** A validator that took a recovery was level with its peers, and so served, although the recovery had sealed nothing.
- **Twin.** The same model saw the feed announce a loss that too few validators had taken. The lost disks turned up, and a bank had paid twice. A saved proof held that recovery, and made `--since` refuse true proofs.
- **Fix.** A node that has a recovery serves only from the first block after the kept ones.
- **Test.** `after_a_recovery_no_node_serves_before_the_kept_block_and_a_new_one`.
- **Cost.** Clients wait for those blocks.
