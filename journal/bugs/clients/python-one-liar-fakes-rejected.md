# One lying URL of four made the Python client say `Rejected`

**Found by** a model that wrote none of the code, on 0.5.0. The liar raised the height, so the expiry was too far and an honest node refused too. It sent the payment later, beside the bank's new one.

**Cause.** A refusal counted as final though the refusers had seen the bytes, and `sign` took the height from one node.

**Fix.** [The rule](../../decisions/paying-once.md). `Rejected` comes only from checks made before the signature leaves. `sign` and `settle` take a height that the witnesses have reached, and one node's height no longer holds `settle` up.

**Test.** `test_a_refusal_of_the_signed_bytes_settles_nothing` and `test_one_liar_of_four_does_not_set_the_expiry` in `clients/python/tests`.

`test_the_refusal_of_the_only_copy_settles_it` demanded the bug. Its replacement demands the same `Rejected` from the check, and that no signature was sent.
