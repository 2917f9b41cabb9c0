# A damaged node took a past recovery for a second history

**Found** by seed 3000071 of `everything`. Nothing had forked, and no payment was lost.

**Cause.** A download keeps one seal. Damage hit that seal and the node's handovers. When the node learnt an old recovery again, no seal showed that its later headers came after that recovery.
It took them for blocks that the recovery had left out, and halted for good.

**Fix.** Headers with no seal and no state are no evidence against a recovery. The next download still compares them with the peers' blocks, or sets them aside.

**Test.** `a_node_whose_handovers_and_only_seal_are_damaged_does_not_take_a_past_recovery_for_a_second_history`.
