# `verify` gave a misleading time left

**Found by** using it.

**Cause.** The replay's time left came from the pace of the blocks so far. But block H converts and compares the whole ledger, and the blocks before it may be empty. The total also left out the blocks that are read for a correction.
In a log, the replay's line could hide the stages inside H. And a stage's time left read as that of the command.

**Fix.** A replay gives no time left, in `rehearse` and `correction prepare` too. Its total grows when it goes on, and it leaves the log to an inner stage. Other stages say "left in this stage".

**Test.** `a_replay_gives_no_time_left`. The total and the turns in the log have none.
