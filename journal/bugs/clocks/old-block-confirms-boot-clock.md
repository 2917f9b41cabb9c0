# The last block before an outage confirmed clocks that resumed from its time

Found by a model, testing [an earlier fix](wrong-clocks-at-boot-charge-fees.md) on real processes.

- **How it showed.** Machines booted with their last saved time. NTP corrected them before any new block, yet timestamps stayed behind by the whole outage.
- **Cause.** The latest final block confirmed a new clock, even if it was from before the boot.
- **Fix.** Only a block above the height at which the node first served confirms one. The height at the start would not do, since a validator may fetch older blocks afterwards.
- **Test.** `no_block_from_before_a_power_cut_confirms_clocks_that_resume_from_its_time`.
- **Cost.** After a boot, a validator follows its wall clock until one block after it serves. Clocks that are corrected only after that still need `node accept-clock` (K32).
