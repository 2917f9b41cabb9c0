# What readers and testers of the later fixes suspected

Models that wrote none of the code found these. Only the first was seen. Those without a verdict are open.

- Just after a pause, `/v1/transactions/ID` answers `unknown` for a final payment. That route, `/v1/check` and `/v1/governance` do not catch up first.
- Reads that wait for a paused node to catch up do so outside every lane, and one client's `POST /v1/tip?hops=0` may fail them.
- A validator that has moved to another witness stays a ward of the first, which may then get no leave to stop. **Not for good:** a ward stops counting once a few blocks pass without a write of its mark. In a stall it looks like a running one, so the refusal is right.
- `Heads::height` may fall if a view is judged late, and so understate what a node has run. [Fixed](../bugs/operations/late-view-lowers-height-run.md).
- After a return, a member's cached numbering of statements may differ from a restarted node's.
- The pool's totals count calls as accepted whose clients were told `queued`, and a follower cannot shed them.
- A mirror that was opened on a block which is then lost may retry for ever.
- In a fold, `--items-per-block` seems to count accounts. It counts a small one once, as the manual now says.
- `node release --last-witness-is-gone` against a running node of 0.7.0 fails with an obscure error. [Fixed](../bugs/operations/word-for-a-node-of-0.7.0.md).

Two more were mended by reading: [a busy peer's refusal](../bugs/operations/busy-peer-denies-its-blocks.md), and [a leave that lapsed](../bugs/operations/leave-lapses-while-asked-for.md).
