# With stderr closed, `tx send` sent a payment and showed no nonce

**Found by** a model that wrote none of the code, on real processes. It is a twin of [an earlier bug](unprinted-nonce-pays-twice.md).

**How it showed.** With `2>&-` and a lost answer, it exited with 4 and showed no nonce. The manual says that nothing was sent then, so the bank paid twice.

**Cause.** Rust opens `/dev/null` in place of a closed stderr, so the write succeeds. `2>/dev/null` is the same.

**Fix.** An unknown outcome gives the options for the repeat on stdout too, and with `--json` in the field `repeat`.

**Test.** `test_an_unknown_outcome_shows_its_nonce_though_stderr_is_closed` in `tests/test_paying.py`.
