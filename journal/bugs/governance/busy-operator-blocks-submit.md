# One operator's eight open motions kept a signed hold off the chain

Found by a model that wrote none of the code. `upgrade submit` exited with 4 on every try, although the other three approvals were a quorum.

**Cause.** It stopped at the first approval that was refused for now.

**Fix.** It sends them all, and fails only if the node takes none. The refusal names the operator.

**Under protocol 2.** The same, since no rule is involved.

**Test.** `test_an_operator_with_eight_open_motions_keeps_no_other_approval_back` in `tests/test_motions.py`.

**Cost.** None.
