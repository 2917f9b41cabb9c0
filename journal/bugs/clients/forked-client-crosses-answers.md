# A Python client that was used after a fork took another payment's outcome

**Found by** a model that wrote none of the code. It needs no fault.

**How it showed.** A bank settled payments from a `multiprocessing` pool, with one client. `settle` gave `Failed` for a payment that had succeeded, and the bank paid again, in two runs of two. Reads gave other accounts' rows.

**Cause.** The workers inherited the parent's open connection, and read each other's answers. Nothing tied an answer to its request.

**Fix.** A client drops its connections when it finds itself in another process. It goes by the process id, since servers that fork in C skip Python's hooks. A status must also name the payment that was asked for.
`Refused` could not be unpickled, which hung such a pool, and now can.

**The first fix could hang.** It emptied the inherited pool, under a lock that a thread of the parent may have held at the fork. A second such model saw that in 32 of 3,165 forks. The child now gets a new pool and lock, and leaves the old alone. None of 3,326 then hung.

**Tests.** `test_a_forked_process_shares_no_connection_with_its_parent` and the three after it, in `clients/python/tests`. Each failed before. The finder's script holds. The mock's false statuses now carry the right id, or the new check alone would have passed their tests.
