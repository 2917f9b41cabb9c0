# A repeat with the bank's own nonce paid again on a successor chain

**Found by** a model that wrote none of the code, on real processes.

**How it showed.** `tx send --nonce` paid, lost the answer and exited with 4. A successor was founded, and the repeat paid again. Past the expiry it called the paid transfer expired.

**Cause.** A repeat signs anew, for the chain that answers. Only a nonce that `tx send` chose [names its chain](../../decisions/paying-once.md#which-chain).

**Fix.** Any other nonce needs `--chain-id`, and the printed options then include it. That covers the nonces of `tx sign`, Python and 0.5.0 too. Without it the command exits with 4 and not 2, since a copy may have run.

**Test.** `test_a_nonce_that_names_no_chain_is_not_signed_for_whichever_answers` in `tests/test_paying.py`. The other tests that give a nonce now give the chain too.

**Cost.** A script with nonces of its own must add the option.
