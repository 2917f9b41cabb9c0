# `upgrade run` sent each approval once

**Found** by a model, testing 0.9.0 from outside (`upgrade-run-sends-approvals-once`). A change of operators cleared the open motion, and the command waited with four valid approvals in its folder.

**Cause.** It remembered the files that it had read, and never compared them with the chain.

**Fix.** In each block it submits the approvals that the chain lacks. It remembers only which warnings it has printed.

**Test.** `test_approvals_that_a_change_of_operators_cleared_are_sent_again`.

**Cost.** An approval that the chain refuses is offered again in every block.
