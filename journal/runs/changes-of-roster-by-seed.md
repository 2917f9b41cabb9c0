# A seeded test for changes of roster

Eight bugs took a change of roster or a move, and then an ordinary fault. The simulation never changes validators, so it met none.
`crates/testing/sim/tests/nodes/churn.rs` does, on the node tests' simulated cluster. It is apart from `crates/testing/sim`, whose liars and checkers assume a fixed cast.

To see what it finds, fixes were switched off one at a time:

| Without | It fails at |
|---|---|
| The second look for a seal | Seed 1 |
| The quorum from the latest term | Seed 2 |
| The four fixes to moves, together | Seed 0 |
| The leavers as peers | No seed from 0 to 25. That takes a quorum of unlisted leavers, and a handover that comes before its block. Only its own test shows it |

With every fix, seeds 0 to 29 pass. A first version stalled the seals too seldom, and missed that bug in its six seeds.

It prunes no history, and has no liars and no partitions.
