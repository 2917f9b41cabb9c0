# An updated witness refused its validator, and called itself ready

**Found by** a model that tested the fix of K3. A witness of 0.7.0 that first ran the new program after a reboot refused its validator, but `/readyz` gave 200. So a rolling update went on, and the second such witness stopped a chain of four.

**Cause.** 0.7.0 knew its validators only by their marks, which a reboot erases.

**Fix.** A witness that has no validator is not ready, and names the command that gives it one. It cannot know whom it served, so that command stays an upgrade step.

**Test.** `test_a_validator_and_a_witness_need_each_others_keys` asks `/readyz` before and after the command.
