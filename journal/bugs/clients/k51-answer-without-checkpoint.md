# An answer came with no checkpoint that covered it

A model saw it once in a record of clients, and a second record showed it twice at one height.

**Cause.** A block that becomes final through its child has no seal, and the node then left the header out. In that record no node ever gave a checkpoint for the height.

**Fix.** Such a read waits up to 2 s for a sealed block, and is otherwise refused with `not-yet`. A submission is neither held nor refused.

**Test.** `an_answer_from_a_block_with_no_seal_gets_its_childs_or_is_refused`. It tests the wait alone, and makes no such block on a network.
