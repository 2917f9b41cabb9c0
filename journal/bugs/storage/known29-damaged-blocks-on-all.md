# With recent blocks damaged on all validators, no recovery could start

Found by a model that wrote none of the code.

- **How it showed.** Each validator failed, started again and kept its storage, in a loop. None ever testified.
- **Cause.** A testimony needed the library to run.
- **Fix.** From its third failure on a stalled chain, a validator reads only its vote record, testifies, and takes a recovery, whose term needs none of the old storage. Running on spare storage was rejected: after a passing fault on all, the chain would then never resume by itself.
- **Test.** `validators_whose_consensus_keeps_failing_testify_from_their_records_and_lose_nothing`, in `sim/tests/nodes/recoveries.rs`.
- **Cost.** It still takes the operators. A validator that the chain needs, and that failed three times in a row, waits 2 to 8 minutes before each further try.
