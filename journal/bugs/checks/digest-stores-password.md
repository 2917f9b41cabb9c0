# A URL's password reached digests and messages

**Found by** a model that wrote none of the code, on 0.5.0. `digest`, `recover draft`, `genesis from-snapshot` and `proof get` printed it.

**Cause.** `Client::url` gave the whole URL, and the form without a password was private.

**Fix.** `url` leaves the password out, and only a follower's settings take `secret_url`. Twins: a usage error quoted a mistyped URL, and `--help` showed the value of `STEPWISE_NODE`.

**Test.** `test_no_password_is_printed` in `tests/test_paying.py`.
