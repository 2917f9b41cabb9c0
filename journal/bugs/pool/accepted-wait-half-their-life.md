# In an overload, an accepted payment waited for half of its life

**Found by** a model, testing 0.7.0 from outside. On 24 validators, 293 of 830 payments that got 202 waited for over five blocks, and some for 26.

**Cause.** A node asked only whether a member was behind at that node, and among many nodes it seldom is. So together they promised more than blocks hold.
A late accepted call was also forwarded by its arrival, so a resent one could be in no window. That may be what lost 340 payments on 60 machines (K119), which no run has repeated.

**Fix.** In a backlog, a node promises only a quarter of its part of two blocks. It backdates a promised call that is about to be late, so that leaders give it the first places. Late accepted calls are forwarded by their expiry.
In the model, on 4, 24 and 60 nodes, 95% then take up to five blocks, not 26.

**Tried.** Reserves of a half and a third let queued payments expire after an outage.

**Cost.** In a backlog more calls get `queued`. They keep their places.

**Tests.** `in_a_long_overload_accepted_calls_run_soon` and `a_late_accepted_call_is_sent_before_those_that_expire_after_it`.

**Two seeds held it back,** and neither failed in the pool. One had [a last block without its seal](../restarts/last-block-without-its-seal.md).
In seed 3 of `everything`, a validator took a recovery after block 33, was given a snapshot of block 34 from before that recovery, and took another with the same number. Consensus names its storage by that number, and panicked on the first one's blocks.
The simulated operators copy files past the checks of `snapshot restore`, and nobody has tried this with the real command.
