# A restart confirms a wrong clock (open)

**Found by** a model that tested the clocks' fixes. Two of four validators booted with slow clocks, and their processes restarted before the correction. Timestamps stayed behind with every wall clock right. 0.7.0 fails too.

**Cause.** The machine remembers a steady clock's offset, but not that it was unconfirmed. No fix was tried. **To try:** remember both.

**Test.** `known_issue_a_restart_confirms_no_clock`.
