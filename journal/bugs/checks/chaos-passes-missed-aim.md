# `chaos` passed a run whose faults missed their aim

**Found by** reading. The manual of 0.5.0 says that faults hit H-1, H, H+1, the largest account and the last step. If one landed elsewhere in the migration, the report marked it, but called every promise held and exited with 0.

**Fix.** Such a run is void: its promises are unproven, and it exits with 4. A broken promise still gives 3.

**Test.** `a_fault_that_misses_its_aim_voids_the_run` replaces a test that demanded the pass. The test on real nodes demands 4 exactly if a fault missed, and every other check either way.

**Cost.** A busy machine may need a second run. In one default run at a load average over 50, all 14 faults hit.
