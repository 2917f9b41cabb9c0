# The expiry of one decided call voids unrelated open motions (open)

**Found** by a model, testing 0.9.0 from outside. A motion to remove members was valid until block 100,100, and was void at 105. An unrelated call had been decided after it, and had reached its own expiry. It fails safe: the approvals are refused.

**Cause.** `Ballots::expire` raises one watermark past every single decision that it forgets, and every single motion from before that is void.

**To try.** Keep a decision for as long as an older single motion is open.

**Test.** `a_motion_outlasts_the_expiry_of_an_unrelated_decision` is expected to fail.
