# An old home that joined an abandoned quorum replaced the live mark (K24)

- **Found by** a model, by reading, and shown by a unit test.
- **Cause.** A mark of another branch counted as none, so a join wrote over it. So did a newcomer that stood by.
- **Fix.** Neither replaces such a mark without `node release --last-witness-is-gone`. The node says so.
- **Test.** `an_old_home_that_joins_an_abandoned_quorum_keeps_the_live_mark`.
- **Cost.** A validator whose mark is of a branch that a second loss gave up needs that command too.
