# The mirror hangs in silence when its database's host goes dark, and never fails over

**Found** by a model, testing 0.7.0 from outside.

**Kind:** Hang. **Promise:** MIRR1 ("whichever process crashes"). **Takes:** an ordinary fault: the host loses power or is cut off. It is the reverse of the known `dead-mirror-blocks-its-twin`.

The connection string names two hosts, here two addresses of one server, and packets to the first are dropped. A new connection works.
**Got:** for all 120 s of the watch the database stays at block 11, while the chain reaches 255. The mirror runs and logs nothing. It presumably waits for TCP's own timeout, of about 15 minutes.

**Cause:** `connect` in `clients/mirror/src/stepwise_mirror/__main__.py` sets no `tcp_user_timeout` or keepalive times.

**Runs:** 2 of 2. The control holds.

**Fix.** The mirror sets `tcp_user_timeout`, the keepalive times and `connect_timeout`, unless the user has. It then connects again, to the next host.

**Test.** `test_a_mirror_limits_its_wait_for_a_dark_database_unless_told_otherwise`. It checks the connection's settings, and drops no packets.
