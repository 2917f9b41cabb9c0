# After an accepted loss, what `tx sign` signed could not run

Suspected by reading, and shown on real processes. It came with [the rule on void transactions](../recovery/expired-runs-after-accepted-loss.md), and no release has it.

- **How it showed.** `tx send --signed` waited until the transaction had expired, and named no cause. Only a nonce that was made by hand got through.
- **Cause.** `tx sign` asks no node, so it could not know the tag.
- **Fix.** It takes `--nonce-tag`. `tx send --signed` says at once that a transaction is void, and names the tag. It still waits for the outcome, since a kept block may have run it.
- **Test.** `test_a_payment_that_is_signed_offline_runs_after_a_loss`, in `tests/test_disasters.py`.
