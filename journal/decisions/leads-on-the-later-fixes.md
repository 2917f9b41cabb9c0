# What readers and testers of the later fixes suspected

Models that wrote none of the code found these. Only the first was seen, and none is fixed.

- Just after a pause, `/v1/transactions/ID` answers `unknown` for a final payment. That route, `/v1/check` and `/v1/governance` do not catch up first.
- Reads that wait for a paused node to catch up do so outside every lane, and one client's `POST /v1/tip?hops=0` may fail them.
- A validator that has moved to another witness stays a ward of the first, which may then get no leave to stop.
- `Heads::height` may fall if a view is judged late, and so understate what a node has run.
- After a return, a member's cached numbering of statements may differ from a restarted node's.
- The pool's totals count calls as accepted whose clients were told `queued`, and a follower cannot shed them.
- A mirror that was opened on a block which is then lost may retry for ever.
- In a fold, `--items-per-block` seems to count accounts.
- `node release --last-witness-is-gone` against a running node of 0.7.0 fails with an obscure error.

Two more were mended by reading. A busy peer's refusal counted as its word that it had run no later block, which `a_busy_node_does_not_deny_the_blocks_that_it_has_run` now forbids. A provisional leave could lapse while it was asked for, with blocks of over 25 s; that has no test.
