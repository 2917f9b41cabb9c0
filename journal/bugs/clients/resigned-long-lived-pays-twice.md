# A long-lived payment that was signed again was paid twice

A model found it, testing 0.7.0 from outside.

**Cause.** The id covers the start, which the manual left out. Only `tx send` bound its nonces to the start.

**Fix.** `tx sign` and Python bind the nonce of a long-lived transaction too, and refuse a bound nonce with another start.

**Test.** `test_a_long_lived_payment_is_not_signed_again_without_its_start`, and its twin for the command.

**Cost.** Such a nonce has 8 random bytes, or 4 after an accepted loss, as those of `tx send` have. A nonce that the caller chose, or 0.7.0 made offline, names no start.

**Chosen nonces.** Both clients now refuse to sign a long-lived transaction whose nonce does not name its start, and print the 8 bytes that would. The test is `test_a_chosen_nonce_must_name_the_start_of_a_long_lived_payment`.

**Those of 0.7.0.** `tx send` refuses a nonce that names no start together with an expiry over 200 blocks ahead. It used to wait, and then pay again. The test is `test_what_may_repeat_a_long_lived_payment_of_0_7_0_without_its_start_is_not_sent`.

**In the ledger.** No signer can refuse every such copy, since its arguments are those of a new payment with a chosen nonce. Protocol 6 gives a payment [one identity](../../decisions/one-identity.md), and nodes search for the copies that ran before it.
