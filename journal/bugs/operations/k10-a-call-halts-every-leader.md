# A call that met a bug halted every leader

**Found by** a model, by reading. No such call is known, so the test plants a record that no release writes.

**Cause.** Any fault in building a block halted the leader, and the next leader took the same call. An overflow of the native stack (K10) is such a fault, and it also halted a node in a read or a trial.

**Fix.** `Fault::may_be_bug` names the faults that every node might meet. Reads, trials and voters refuse them. A leader builds again in `producer/src/sift.rs`: it tries the scheduled calls and each governance message, and halves the transactions until it finds those that fail alone. It sets them aside, and logs the fault. `rehearse` still fails on one.

**Test.** `a_leader_leaves_out_a_call_that_meets_a_bug`, with four bad calls among forty. Bad scheduled calls and governance messages have no test.

**Cost.** One copy of a block's governance messages. A block that meets a bug takes up to 64 short runs past its deadline, and one for each such message.

**What remains.** A leader that cannot build even an empty block halts. So does a node that cannot run a final block, as one on arm64 might, where [the stack has no bound](../checks/known35-native-stack.md).
