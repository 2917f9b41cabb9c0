# Waiting for outcomes shut out every other request

**Found by** a model that wrote none of the code, on 0.5.0. With as many waits open as the node has connections, sending, queries, proofs and the feed got 429.

**Cause.** The lane for outcomes had as many places as there are connections.

**Fix.** No lane has more places than half the connections, and a request that a full lane refuses loses its connection.

**Test.** `tests/test_connections.py`.

**Cost.** 8,192 clients can wait for outcomes at once, down from 16,384.

**Two kinds together (K2)** could still take every connection. Now each kind of one caller's requests gets another only while it holds fewer than are free. With a TLS listener, that halves the figure again.
