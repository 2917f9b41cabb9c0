# One failing call made `marrow-v4` lapse

**Found** by a model, testing from outside. A second `open` of an id with a control character made every validator object.

**Cause.** The declared `fails: NEW` did not cover a call that had failed with another error before.

**Fix.** It does now. Such a call writes nothing under either module.

**Test.** `a_declared_refusal_may_come_before_an_older_one`.

**Cost and limits.** None.
