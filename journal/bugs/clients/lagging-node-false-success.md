# A hold through a lagging node reported success and held nothing

Found by a model that wrote none of the code. The command printed an earlier hold, which had been lifted.

**Cause.** It drafted from the first node, which gave the very motion that was decided before. Submitting found that decision, and did not look
further.

**Fix.** Drafting asks all nodes first. Submitting exits with 3 if a later decision has undone the motion. "Decided already" counts only once a node
has shown a further block, which one that is cut off cannot.

**Under protocol 2.** The same, since no rule is involved.

**Test.** `test_a_node_that_is_behind_gives_no_verdict` and `test_approvals_of_a_hold_that_has_been_lifted_do_not_report_success` in
`tests/test_motions.py`.

**Cost.** Up to a second for each survey if a named node is silent, and one block for a repeat.
