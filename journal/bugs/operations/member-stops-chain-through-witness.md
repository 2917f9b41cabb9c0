# One member's junk kept validators from their witnesses

**Found** by a model, testing 0.7.0 from outside. Arrays of zeros on 2,000 connections to each of two followers left the chain 2 to 6 blocks of 40.

**Cause.** The runtime shares its threads by connections, so the witness's request waited behind one request of each.

**Fix.** Every step of a connection waits in its caller's own queue, and a long step gives way to all other callers. Blocking work queues likewise, and large bodies are parsed off the serving thread. The script now counts 40 blocks of 40.

**Not chosen.** A runtime for each listener would protect neither other members nor an operator with a certificate.

**Tests.** `tests/test_floods.py` and the unit tests in `crates/node/server/src/limits`. The script and its control hold.

**Cost.** A semaphore and a notification for each step of a connection, and two locks for each request.
