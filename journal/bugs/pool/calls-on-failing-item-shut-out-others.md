# Calls on an item that fails to convert made a node refuse everybody

Found by a model that wrote none of the code, on 0.5.0.

**How it showed.** One member sent a follower 300 payments to an account whose conversion fails, before the sweep had reached it. The follower then answered 429 to 400 of 500 other payments, while blocks were nearly empty.

**Cause.** A node learnt that blocks leave a call out only if as many later ones ran, or something was parked. So the 300 counted as a backlog, the node's rate became what the last blocks took, and that halved itself down to one.

**Fix.** In a migration, a node tries its late calls on the finalized state before they count as a backlog, and keeps back those that meet an item which cannot be converted, until new code starts, fewer items are parked or the migration ends. It runs them, and does not go by the accounts that they name, since a call may fail before it reads one, or read one that it did not name. That also covers large accounts in a fold for which no leader has asked yet. It stops at the first call that could run: leaders keep a node's order, so blocked calls gather at the front, and behind a late one that could run there is a true backlog.

**Test.** `calls_on_an_item_that_fails_ahead_of_the_sweep_keep_nobody_out` in `crates/testing/sim/tests/nodes/overload/blocked.rs`.

**On real nodes.** All 500 were taken in three runs of three, where 0.5.0 took 95.

**Cost.** One try for each blocked call, on the pool's own thread, and under a backlog in a migration one more for each lane and block. A call that is kept back is not tried again before then, even if other calls have since made it fail sooner. For their first two blocks, blocked calls still take room, and so they do while a repair lowers the count of parked items in every block. Nothing on chain changes, so every protocol gets it.
