# Requests that belong together went to different nodes behind a balancer

**Found** by reading each exchange of several requests with a round-robin balancer in mind.

| Cause | Fix |
|---|---|
| A lease was asked of one node, and its chunks of the next | A chunk that is refused is followed by six requests for the lease, and asked for again |
| A follower asked one node whether it was ready, and took the tip of the next. A stuck node's tip could so pass as fresh | The tip is the highest of six, and must reach a height that a serving node gave |
| One node's 404 or 410 ruled out the whole URL | It takes six |
| A proxy's 413 failed a follower's whole batch, at every try | The follower halves the batch |
| A maintenance page with status 200 counted as success where no body is read, as in `recover apply` | HTML is never an answer |

Granting a lease on a request for a chunk would have been shorter. But it would renew leases that a node has just ended to spare its disk, and does nothing for nodes of 0.6.0.

**Test.** `tests/test_balancer.py`, with nginx in front of four validators, a stuck follower and a dead port.
