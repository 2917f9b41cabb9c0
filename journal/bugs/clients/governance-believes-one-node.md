# Governance commands believed one node

Found by a model that wrote none of the code. One lying node among those named could report a hold as decided, a motion as void, a module as uploaded or a correction as finished. By claiming a great height it also kept a command from asking the others.

**Cause.** Every step judged the view of whichever node it was talking to, and the highest height that any had shown was the least that counted.

**Fix.** Steps judge only a view that more than a third of the named nodes show alike, apart from the height and what is a node's own. The height is the highest that as many have reached. Older decisions and the parked items need the same witnesses.
Messages go to one node after another until that view shows them, and a refusal counts once as many nodes have given it. One loop, `client/src/governance/pursuit.rs`, does this for approvals, uploads, readiness and corrections.
`hold --kind` checks its proof against the witnesses' chain.

Comparing each node's verdict, as `tx send` does, was the other way. A drafted motion depends on the height, so honest nodes would seldom give the same one.

**Under protocol 2.** The same, since no rule is involved.

**Test.** The two `test_one_lying_node_of_three_...` in `tests/test_motions.py`, and `the_view_is_the_furthest_that_has_its_witnesses` in `client/tests/retry.rs`.
That test and the next replace two that scripted a single node's word as final.

**Cost.** A command, `upgrade status` too, exits with 4 unless more than a third of its nodes answer, and refuses two nodes of different chains. It asks every node in each round. A node that drops a correction's calls delays them by 4 blocks.

If no more nodes answer than it takes, a liar among them can still lower the height, and with it one that was given as `+N`. The command shows that height before it signs.
