# Wrong clocks

## The problem

On 0.4.0, two of four clocks were put an hour ahead for 10 s and then corrected. No block followed for the hour, and nothing was logged.
A leader went by the median of the clocks in the pace's reports, which for two of four is the wrong one. The two wrong validators voted to
finalize its block, and so could never give up the view. The other two waited for the stamp. Where most clocks had jumped, stamps stayed ahead for good,
since each had to follow its parent's.

## Options

| For | Option | Verdict |
|---|---|---|
| The leader's time | The median of clocks | It was the fault. A median is right with f wrong clocks, but a quorum must vote for the stamp |
| | The latest time that a quorum's clocks have reached | Chosen. With fewer heard, the stamp is the parent's plus the block time |
| A wrong stamp in a proposal | Refuse it before the first vote | That vote is on a commitment to erasure-coded shards. Nobody has seen the header yet |
| | Vote against it after executing | The verdict would depend on each clock. Split verdicts stop the chain for good |
| | Accept it once f + 1 say that they have | It misses one wrong clock beside one dead validator, and forgets at a restart |
| | Accept it once the view has outlasted every timeout | Chosen. It also frees a chain that 0.4.0 left stuck |
| Stamps that are ahead | Let them creep until the time catches up | Ten years ahead takes ten years, and calls see a frozen clock |
| | Step back once | Chosen, for protocol 2. 0.4.0 votes against such a block, so protocol 1 cannot have it |

Only the chosen ones were built. The others were rejected by reasoning.

## What it costs

Time is no longer monotonic for calls or for the feed's readers. No software can tell a quorum that was corrected from one that was set back wrongly, so
stamps follow both. A lying leader's stamp can become final while the chain is stuck anyway, and the next honest leader then steps back.

Clocks have their own message, of 9 bytes, to every peer once a block. In the pace's reports they came only after a block, so a stopped chain heard none.
