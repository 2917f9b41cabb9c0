# Operators could sign a recovery that was not proven safe without saying so (K23)

- **Found by** a model, by reading. With f + 1 to 2f intact records, a liar can hide a final block.
- **Cause.** Only a recovery that begins a new branch asked for `--accept-loss`.
- **Fix.** `recover sign` and `genesis from-snapshot` ask for it unless no loss is proven. Such a recovery still begins no branch, so members need do nothing. `devnet recover` does not ask, since its user runs every validator.
- **Test.** `test_a_recovery_that_is_not_proven_safe_is_signed_only_with_open_eyes`.
- **What remains.** [No rule can find the hidden block](../../decisions/what-a-draft-can-prove.md).
