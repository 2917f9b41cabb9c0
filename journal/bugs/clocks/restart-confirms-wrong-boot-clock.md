# A restart confirmed a wrong clock

**Found by** a model that tested the clocks' fixes. Two of four validators booted with slow clocks, and their processes restarted before the correction. Timestamps stayed behind with every wall clock right. 0.7.0 fails too.

**Cause.** The machine remembered a steady clock's offset, but not that it was unconfirmed.

**Fix.** It remembers both. A confirmed offset keeps 0.7.0's file.

**Tests.** `a_restart_confirms_no_clock` and `two_slow_clocks_take_their_correction_after_their_processes_have_restarted`.
