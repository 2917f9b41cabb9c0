# In a lasting overload, accepted payments expired (open in part)

Found by a model that wrote none of the code, on real nodes with no fault. Sixteen members offered two to seven times what blocks held.

**How it showed.** Payments that a validator had accepted expired in 4 runs of 15, up to 95 of them. Those that one follower had accepted expired in 6 runs of 9, up to 423.

**At validators.** Nearly all had been accepted with two to four blocks left. A member with nothing waiting at a node goes to its front, which needed three blocks, as did an empty queue.
In full blocks, even the front can wait longer. In one run they had 8 to 16 left, which is not explained.

**Fix.** Under a backlog a node refuses whatever has under 8 blocks left. `under_a_backlog_what_could_not_outlive_a_few_lean_blocks_is_refused` shows it.

**Cost.** A client that signs for under 8 blocks gets nothing in at a node with a backlog.

**What is open.** A follower's payments are admitted a second time upstream, behind that node's queue, and the follower has promised them by then.
Refusing new ones once an upstream node has refused would not help the first burst, which is where the 423 were lost. The follower has to ask upstream before it answers, and pass on each verdict, which the relay cannot do yet. That was not tried.
`known_issue_a_follower_accepts_nothing_that_its_upstream_node_keeps_refusing` shows it.
