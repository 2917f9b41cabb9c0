# A scheduled call that forgot its date was repeated without end

A record got calls for as long as it was due, up to about 64 in a block. So rules that charged a fee and forgot to store the next date would charge it until the account was empty. Each call balanced, and a rehearsal
reported a schedule that never ends only as not covered.

The SDK now fails a call that leaves its record under the same due keys, unless the rules list the schedule in `LONG_JOBS`. So the mistake fails in an example, in a rehearsal and on a chain, and moves no money.
A later time that has also passed counts as progress, so missed periods can be caught up. The cost is one more read and one more run of the cells in each scheduled call.

Two other designs lost. Failing only a call that leaves the record's bytes unchanged misses the fee, which changes the balance. Failing a rehearsal whose schedule has not ended would fail every large ledger.

The test is `runtimes/sdk/tests/due.rs`.
