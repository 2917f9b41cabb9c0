# `tx send` sent a payment whose nonce it could not print

Found by a model that wrote none of the code, in [an earlier fix](tx-send-exits-1-after-paying.md). With stderr on a full disk and the answer lost, the command exited with 4 and showed no nonce. The manual says that nothing was sent then, so the bank signed afresh and paid twice.

**Cause.** That fix ignored every failure to print, also of the one line that must be saved before the signature leaves.

**Fix.** A new payment is refused, with exit 1, if that line cannot be written. A repeat goes on, since its caller has the nonce.

**Test.** `test_a_payment_whose_nonce_cannot_be_printed_is_not_sent` in `tests/test_paying.py`. The test of the earlier fix had demanded the fault. It now sends a new payment with only stdout full, and one with a given nonce with both full.
