# Python never signed again after the HSM dropped its session

A model found it, testing 0.7.0 from outside.

**Cause.** The session was cached for the life of the process.

**Fix.** It logs in and finds the key again, once. A key never repeats a PIN that was refused.

**Test.** `test_a_bank_outlives_its_keys`.
