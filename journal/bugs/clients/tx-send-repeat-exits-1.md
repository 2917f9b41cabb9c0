# The documented repeat of `tx send` exited 1 for a call that succeeded

**Found by** a model that wrote none of the code, on 0.5.0. After exit 4 the repeat met a follower a few blocks behind, which said `expiry-too-far` or `not-member`.

**Cause.** Each process took its own first copy for the only one.

**Fix.** [The rule](../../decisions/paying-once.md): no refusal of signed bytes is final. With `--nonce` or `--signed`, a failure before sending gives 4 too, even a missing key file. The owner that picks a key from a folder needs its witnesses, since another key would make another transaction.

**Test.** `test_a_repeat_never_says_that_no_node_took_it` and `test_no_answer_is_final_once_the_signature_has_left` in `tests/test_paying.py`.
