# systemd could kill a node that started slowly

**Found by** reading, and not reproduced.

**Cause.** The unit had the default start limit of 90 s. A node says that it has started only after flushing its filesystem, which has no bound.

**Fix.** `TimeoutStartSec=infinity`.
