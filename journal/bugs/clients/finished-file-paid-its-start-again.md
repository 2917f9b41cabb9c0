# A finished file paid its start again, and an answered repeat ran

A model that tested 0.9.0 showed both with `finished-file-pays-its-start-again`. A file that was finished on its third day paid its first 1,024 rows again two hours later. Signed repeats that a node had called `succeeded` ran a second time once the record had gone.

**Cause.** Each record aged by itself, and a repeat that is answered from a record is in no block, so nothing renewed it.

**Fix.** [The decision](../../decisions/keeping-payment-records.md) has the ledger's part. On every protocol, both clients refuse a file if a record that is missing may have aged out. For a new file, the check of each envelope also shows whether its id has a record. I first read them all, which doubled the requests. A record that goes during a run ends that run.
A node also forgets a repeat's old outcome when it pools that repeat anew.

**Tests.** `engine/tests/engine/payment_records.rs`, which makes 72,000 blocks, and `test_a_file_that_has_lost_a_record_is_not_sent_again`.

The script held in one run of 42 minutes. Its control was stopped early, since two cores could not carry both.

**What is left.** Once all of a file's records have gone, the ledger takes it for a new one. Under protocol 6 a leap of the clock can still end a record inside a short repeat's life, and bytes that a node has refused can be sent again later.
