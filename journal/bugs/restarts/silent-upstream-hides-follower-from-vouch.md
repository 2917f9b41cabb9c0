# One silent upstream node kept a follower from stopping a false word

Found by a model, testing from outside on real processes.

- **How it showed.** With 500 ms blocks, backups took the word before the follower showed its block.
- **Cause.** Each round of showing waited for every upstream node, and the word waited only three block times.
- **Fix.** Each upstream node has its own loop, which pauses for at most 2 s. A word waits at least 8 s after a start.
- **Test.** `a_silent_peer_keeps_no_other_from_being_shown_a_seal`.
- **Cost.** With short blocks, vouching just after a start takes up to 8 s.
