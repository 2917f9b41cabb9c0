# Timestamps follow a quorum of wrong clocks

**Found by** a model that wrote none of the code, by reading. [Steady clocks](../../decisions/steady-clocks.md) have fixed it. The rest of this entry is the earlier argument that no fix was possible, which overlooked the clock that cannot be set.

**How it shows.** If a quorum's clocks are wrong alike, stamps jump to their time, and jump back once they are right.

**Why it stays.** A validator sees only clocks. Three of four that jump an hour ahead look the same whether they were just broken or just corrected, so any rule is wrong in one of the two runs.
A stamp that is ahead must then either step back or stay wrong. Protocol 2 steps back, and the frozen protocol 1 stays.

A lying leader's stamp can also become final once its view has outlasted every timeout. By then its block has a quorum's first votes, cast before anybody saw the header.
A validator that has voted to finalize it cannot give up the view, so refusing it for ever can stop the chain. [clocks.md](../../decisions/clocks.md) has the options.

**Test.** `known_issue_stamps_stay_right_while_a_quorum_of_clocks_is_wrong`, in `crates/testing/sim/tests/nodes/clocks.rs`. The lying leader has none.
