# In a backlog some payments wait far longer than others (fixed)

**Found by** a run in which some payments waited 162 s while the median was under 10.

**How it shows.** In the pool's model of 60 nodes, all members double their traffic for 20 blocks. The longest wait is 22 blocks, where the order of arrival would give 13.

**Cause.** Members with no late call go first, so that a flood delays only its member. A leader sees only the front of each node's queue, so among many nodes a small member seldom looks late, and its new calls pass the backlog.

**Fix.** Blocks take [the oldest calls, up to shares that are scaled to the block](../../decisions/reservations.md). Only one place in eight goes to the shortest queues.

**Test.** `a_backlog_that_all_members_share_runs_oldest_first`.
