# Under protocol 2, a cancellation could be void when it was drafted

A model that wrote none of the code suspected it, by reading. It was then shown on real processes.

- **How it showed.** Three changes were pending, and the oldest was cancelled. `upgrade cancel` then wrote a motion for the middle one that no node would take. Operators learnt that only after signing, and not what to do.
- **Cause.** The motion reaches its target by [a sequence number from before the later change](locked-change-blocks-cancel.md), and any cancellation since that number voids it.
- **Fix.** No other motion can reach that change, and protocol 2 is frozen. So the command refuses, and says to cancel the later change first. Protocol 3 names the target, and has no such limit.
- **Test.** `test_no_cancellation_is_drafted_that_is_void_already`, in `tests/test_motions.py`.
