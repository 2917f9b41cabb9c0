# A repeat of `tx send` could be signed with another key

**Found by** a model that wrote none of the code, by reading.

**How it showed.** With a folder of keys, a repeat with the printed `--expires` and `--nonce` looked up the account's owner again. Against a mock node whose owner had changed, it ran as a second payment.
No call of Marrow changes an owner, but a conversion, a correction or another runtime can.

**Cause.** The signer is part of the id, and the printed options did not fix it.

**Fix.** A nonce that the command chooses names the key as well as the chain, and a repeat uses only that key. With any other nonce it refuses a folder of several keys.

**Test.** `test_a_repeat_is_not_signed_with_another_key` in `tests/test_paying.py`.

**Cost.** A script that chooses its own nonces must name one key file.
