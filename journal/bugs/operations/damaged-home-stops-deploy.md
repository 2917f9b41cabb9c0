# One damaged home stopped `deploy up --genesis` for its whole machine

**Found by** a model that wrote none of the code, by reading. It was shown in a test, and not on processes.

**Cause.** The command opens each stopped home to see whether it needs a seed, and gave up at the first that would not open.

**Fix.** A home with damaged data counts as begun. It is started with the others, and fetches what is damaged from its peers.

**Test.** `a_home_with_a_damaged_state_has_begun_and_needs_no_seed`, in `crates/testing/sim/tests/nodes/home.rs`.

**Cost.** None.
