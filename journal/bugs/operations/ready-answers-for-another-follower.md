# `node ready` passed a follower's home that had never run

Found by a model that wrote none of the code, on real processes.

- **How it showed.** Two followers' homes had one API address. With the first running, the second was "ready".
- **Cause.** A node was known by its key, and followers have none.
- **Fix.** A process must also hold a follower's home.
- **Test.** `neither_a_stale_node_nor_another_homes_follower_gives_a_pass`.
- **Cost.** None.
