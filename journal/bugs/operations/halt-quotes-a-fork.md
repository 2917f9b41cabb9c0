# A halt that quoted certain words counted as a fork

**Found by** a model that wrote none of the code, by reading.

**Cause.** A halt was a fork if its reason had certain words anywhere. The reason for a block that a node cannot reproduce can quote a member's call.

**Fix.** The words must begin the reason, where only the node writes. Every release has put them there. A new field would not replace this rule, since older records have only the words.

**Test.** `words_that_a_reason_quotes_do_not_make_it_a_fork`, in `crates/policy/lifecycle/src/tests.rs`.

**Cost.** None.

**Not covered.** Two checks still search a whole reason: a recovery's for a running node that met a fork, and a halted node's before it serves peers. A false match only makes them refuse.
