# The shipped proxy let one client spool 32 GiB

**Found by** a model that wrote none of the code, on 0.5.0. 100 unfinished uploads held 799 MiB of the node's disk.

**Cause.** nginx stores each body before it passes it on, and answers that nobody reads as well.

**Fix.** Both files turn that off, so the node's limits on bodies apply.

**Test.** `tests/test_proxy.py` demands the node's answer to a request whose body never ends.
