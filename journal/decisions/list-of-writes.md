# The state lists writes during a correction (K91)

**Problem.** A correction takes a record that still has its wrong bytes for untouched. A member who releases a hold and places an equal one under its id leaves exactly those bytes, and the correction gave the new hold the old one's memo.
`prepare` finds such records in the blocks up to its snapshot. Nothing showed later writes, so 0.8.0 demanded a hold on all calls, and had two options that took the risk. An expected-failure test showed the overwrite.

| Option | Verdict |
|---|---|
| Delete `--without-hold`, and always hold | Safe and small. But payments then stop for the preparation, the vote and the sending, which alone is estimated at 2.5 hours for 20 million accounts |
| A height in every record | It changes every root and costs every write, for a rare event |
| Let the sender add marks | Anybody may send, so a false mark would leave a record wrong |
| List from the motion that authorizes the calls | The gap from the snapshot to that motion still needs the hold. It is kept as a second start of the list, so that a stopped correction can always go on |
| List from the enactment of the fixed module | The engine cannot tell that a correction will follow, so the list might never end |
| **A motion begins the list** | Chosen |

**The rule.** From the file's snapshot to the correction's last call, every call is held or its writes are listed. The engine adds the existing mark `written` to each listed record of a correction's call before the module sees it, so modules of 0.6.0 and later need no change.
`prepare` takes marks only from blocks before the list. Otherwise operators with different snapshots would compute different roots.

**Cost.** While the list runs, a block's first write to a record weighs one more random write. By the weight table that is 16,000 more for a transfer of at most 55,000. No time was measured. A block forgets up to 4,096 records of an ended list.

**What nearly went wrong.** Postings name accounts by their place in the call's text, and a mark moves those places. So the feed shows a correction's call as it ran, and the audit keeps both texts.
The first version left the list out of the offline reference, so `verify` failed on a correction in mid-migration. An existing test caught that.
It also let a listed write change the mark of a record that had been written before the list, so [two snapshots gave two roots](../runs/trial-of-archives-and-corrections.md).

**What stays with the commands.** The terms of a correction do not name its snapshot, so `propose` and `send` check the rule, and the chain does not. Operators who sign a motion written by hand can still leave a gap before it, which `verify` reports.
`--assume-untouched` is gone without a replacement: a follower's history archive has the blocks.
