# A drill's test failed when its random load found the planted bug

`a_module_that_creates_money_is_stopped_and_replaced_under_checked_load` failed once in CI, waiting for a migration that never began. That run's early logs were not kept.

**Cause.** The drill needs a module to go live whose bug shows only in a transfer of 4,242. The load draws amounts up to 10,000 from a random seed, and sends about 1,000 in the notice. Its first steps, repeated 16 times, lapsed twice. Both times the validators had compared such a transfer, and rightly objected. My first guess, a busy machine, was wrong.

**Fix.** The test's load has seed 3, with no such transfer among its first 9,050, or 90 s. Five seeds each gave the same amounts in two runs. The drill and the assertions are unchanged.
