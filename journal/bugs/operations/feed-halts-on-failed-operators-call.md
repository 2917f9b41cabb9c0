# Reading a failed operators' call halted every node

**Found** by a model, testing 0.7.0 from outside.

**Cause.** The feed compared a reason's code with its words, and the mismatch counted as damage.

**Fix.** Outcomes are matched by type. A read, a message or a trial that meets something inconsistent is refused and logged. So is [a handler's panic](k4-panic-in-a-request.md). This fix did not cover a proposal's fault.

**Tests.** `tests/test_failed_calls.py` and `a_read_that_meets_a_bug_is_refused_and_only_damage_halts`. Its script and the control hold. The tests were not run without the fix, and the cost was not timed.
