# The Python client used a node of another chain

**Found by** a model that wrote none of the code, on 0.5.0. A follower's port came to serve a successor chain. The client read from it, and called a paid transfer `Expired`.

**Cause.** A URL's chain was checked once, and again only after a failure.

**Fix.** Every answer names its chain in a header, which the client checks. Without the header it asks for the status after the answer. [The rule](../../decisions/paying-once.md) has the twin in `tx send`.

**Test.** `test_a_url_that_comes_to_serve_another_chain_is_left` in `clients/python/tests`, and `test_a_repeat_is_not_signed_for_another_chain` in `tests/test_paying.py`.

Against nodes of 0.5.0, or through a proxy that drops the header, each request costs a second one.
