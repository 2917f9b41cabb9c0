# The shipped proxy refused a recovery that kept over 4 MiB of blocks

**Found by** a model that wrote none of the code, on 0.5.0. `recover apply` through `packaging/proxy` got nginx's 413.

**Cause.** Both files capped every body at 8 MiB, and gave up on an answer after 90 s, where the command waits 120.

**Fix.** `/v1/recovery` has a limit above the node's own, and the timeout is 130 s.

**Test.** `tests/test_proxy.py` sends 9 MiB to that route, and demands the node's own answer.
