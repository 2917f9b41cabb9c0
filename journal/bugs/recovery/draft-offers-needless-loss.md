# `recover draft` offered a loss that waiting would have avoided

Found by a model that wrote none of the code, on real processes.

- **How it showed.** While consensus was failing for the first or second time, the draft said to give `--accept-loss`. After the third failure it needed no loss.
- **Cause.** A validator testifies from its vote record alone only after three failures, and its word did not say that this was still to come.
- **Fix.** It says so. `draft` then exits with 4 and says to wait, `genesis from-snapshot` gives the same advice, and `devnet recover` waits. `--accept-loss` still goes on, since a fault such as a full disk never reaches a third failure.
- **Tests.** `a_doubt_that_waiting_may_clear_up_says_so` and `a_validator_says_that_consensus_is_failing_until_it_testifies_from_its_record`.
- **Cost.** None.
