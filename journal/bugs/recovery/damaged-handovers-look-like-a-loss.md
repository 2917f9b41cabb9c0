# Damaged handovers made a past recovery look like a loss

Found by the simulation, in seeds 649, 765, 1659 and 1939 of the disasters on fdedb4c1.

**How it showed.** A node halted for good, saying that a recovery had given up its branch. It was on the live branch.

**A wrong guess.** The message was believed, and the seeds were listed as following an accepted loss. Seed 1659 has none. All four follow flipped bytes on the node that halts.

**Cause.** A node drops a damaged file of handovers, keeps its blocks, and learns the handovers again. It took any block of its own above a newly learnt recovery for one that the recovery leaves out, though that recovery's term had sealed it.

**Fix.** Such blocks count against a recovery only if a term that the node already knew sealed them. The recovery's last and kept blocks are still compared by hash.
The first fix looked for that seal only among the blocks, and missed a history that had been set aside for damage of its own.

**Test.** `a_node_whose_handovers_are_damaged_does_not_take_a_past_recovery_for_the_loss_of_its_blocks`.
