# One address with no valid certificate shut every member out

**Found** by a model, testing 0.7.0 from outside. Beside 1,032 idle connections, all 60 payments of a member got 429.

**Cause.** Places were given out before the handshake, to whoever came first.

**Fix.** A connection is a stranger's until it shows a certificate or the token. A full listener closes the oldest connection of the stranger that has the most. Among known callers, the one with the most gives way likewise. A barred certificate gets one answer for each connection.

**Tests.** `tests/test_floods.py` and the unit tests in `crates/node/server/src/limits`. The script and its control hold.

**Cost.** On a full listener, a request of the largest caller may be cut off. Strangers with more addresses than the listener has seats can still cut handshakes short.
