# `load` blamed a healthy chain after a long hold was lifted

**Found by** a model that wrote none of the code, with blocks of 300 ms.

**How it showed.** After a hold of 45 blocks, `capacity` failed for six transactions that were given up just after the lift.

**Cause.** `load` rests at least a second between offers, and the judge allowed two blocks. So it blamed the nodes for calls that they were not offered again.

**Fix.** The judge goes by the same rest. Nothing changes for blocks of 500 ms or more.

**Test.** `a_hold_explains_the_refusals_of_one_rest_after_its_end`, in `crates/testing/lab/src/judge/tests/`.
