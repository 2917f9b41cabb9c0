# A witness forgot its wards in a stall

**Found by** a model, by reading.

**Cause.** A ward counted as stopped after 15 s without a request. But one that runs is silent on a stalled chain too.

**Fix.** It counts as stopped only while the node keeps up with a chain that has since made over half the blocks of that time. Forgetting it for good after three blocks failed on two cores. On a host that is only a witness, `node may-stop` now refuses and says what to do.

**Test.** `test_a_witness_remembers_its_ward_in_a_stall` and `test_a_host_that_is_only_a_witness_says_why_it_gets_no_leave`.

**Cost.** A follower that is a witness gets no leave while the chain stands still.
