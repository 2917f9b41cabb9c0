# One failed call that is not JSON stopped every Python feed

**Found by** a model that wrote none of the code, on 0.5.0. Operators passed a call with a stray comma. Every node's page then counted as useless.

**Cause.** `FeedCall.parse` read each call as JSON, though a call that failed may be any text.

**Fix.** `call` is `None` if it does not parse, also for Python's own limits on depth and digits. The new field `text` has it as signed.

**Test.** `test_the_feed_passes_a_call_that_does_not_parse` in `clients/python/tests`.
