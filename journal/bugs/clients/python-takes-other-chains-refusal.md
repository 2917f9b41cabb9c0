# The Python client took another chain's refusal

**Found by** reading, by a model that wrote none of the code. It was shown on mock nodes only.

**How it showed.** A URL came to serve another chain, whose 400 or 410 the feed then raised as `Refused` or `Pruned`.

**Cause.** The client checked the chain only on answers that succeeded. The command checks the header on every answer.

**Fix.** A refusal or a 410 gets the same check.

**Test.** `test_another_chains_refusal_does_not_count` in `clients/python/tests`.
