# A validator that could not vote reported ready for a roster

**Found** by a model, testing 0.7.0 from outside.

**Cause.** One with a seat reported as soon as it kept up, which it does by fetching blocks.

**Fix.** It reports ready only while the others can count on its votes. One that loses its witness after its last report still counts, like the newcomer of K8.

**Test.** `test_a_roster_lapses_if_too_few_of_it_can_reach_their_witness`, which fails without the fix. The script and its control held.
