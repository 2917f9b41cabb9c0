# A Python client that forked processes shared did not read its own writes

**Found by** a model that wrote none of the code, on real processes.

**How it showed.** A pool's worker settled a payment at height 17. The parent then read the payee at height 13, from a follower with a slow link.

**Cause.** After a fork each process had its own highest height.

**Fix.** The height lies in shared memory (`seen.py`). Each process writes one of 512 slots, chosen by its id, and a read takes the highest. A lock between processes would stay held if one were killed.
Two whose ids share a slot, and that write in the same microsecond, can leave the lower of their two heights.

**Test.** `test_a_read_is_no_older_than_a_payment_that_a_forked_process_settled` in `clients/python/tests`.
