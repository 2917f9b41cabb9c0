# The dashboard misled about a deadline, a cancelled repair and a fold

**Found** by a model, in a browser.

| It showed | Cause | Fix |
|---|---|---|
| Another deadline than the command | The command gave the motion's expiry, which ignores the notice period | Both use `Governance::last_height_for`. Offline, the command names both conditions |
| Only a cancelled repair, while a migration was open | The timeline was that of the last upgrade to end | It shows the open or provisional upgrade, with the cancellation beside it |
| 6,103 items swept in a block, beside a ceiling of 2,000 | A large account is folded over many blocks, and all its items count in the last. A small one counts once against the ceiling, with its entries | The page says so beside the ceiling. The counters are part of each block, and stay |

**Tests.** `test_a_motions_deadline_leaves_the_notice_period` and `test_a_cancelled_repair_leaves_the_open_upgrades_timeline`.

**Cost.** In a command's text, the row `open until` is now `decide by`. `upgrade approve` reads the chain before it signs any motion with a height, unless it writes to a file.
