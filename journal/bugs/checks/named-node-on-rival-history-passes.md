# A recovery and a successor passed, though a named node was on another history

Found by a model that wrote none of the code, on real processes.

- **How it showed.** After a fork, a follower held a final payment of the shorter history, and had halted. `genesis from-snapshot` and `recover draft` named it, exited with 0, and said that nothing was lost.
- **Cause.** Headers were compared only at equal heights, so a lower node passed for one that is behind. Nobody asked why it had halted.
- **Fix.** Both commands, and `recover apply`, look up each named node's last block in the snapshot, or in the nodes that are known to lead to the end. Another block there is refused. If none goes back far enough, that is a doubt. A node that has halted on two histories is refused, or is a doubt for a successor on its own history. It takes only routes that 0.5.0 has.
- **Test.** `test_a_named_node_below_the_end_must_be_on_its_history`, in `tests/test_disasters.py`.
- **Cost.** Two more requests a node. One that is further behind than the others' headers must catch up first, or a loss must be accepted.
