# `node --help` printed the token in `STEPWISE_UPSTREAM`

**Found** by a model, testing 0.7.0 from outside.

**Cause.** The help shows each variable's value, unless the argument hides it.

**Fix.** It hides it, as `STEPWISE_NODE` did. No other variable holds a URL.

**Test.** `test_no_help_shows_a_token_from_the_environment`.
