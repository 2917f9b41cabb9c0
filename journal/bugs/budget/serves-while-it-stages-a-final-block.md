# A node whose disk stalled answered clients while it staged a final block

**Found** by the simulator, once blocks were paced by saved work: `a_machine_whose_disk_stalls_falls_behind_only_while_that_lasts`. A node waited 1,449 ms for staging, and served meanwhile.

**Cause,** from reading. A node that waits for a block which it does not know to be final asked its peers only once, and not at all while it had only screened the proposal. If the block became final after that, and the stall kept consensus from saying so, the node went on serving. I did not trace which of the two the run met.

**Fix.** Any block that has waited for three quarters of the budget makes the node ask again, every half budget. The test then passed unchanged.

**Cost.** While such a wait lasts, the node stops serving for a round trip every half budget.
