# The twelve contradictions in 0.7.0's manual

A model that listed the promises found them. Each was checked against the code.

| Subject | What is true | Change |
|---|---|---|
| Over f lost disks | The chain goes on if a quorum has marks, and somebody has the blocks and certificates | The table of faults says so, and the README says "may stop" |
| Disk for a migration | A node needs 15% and up to 4 GiB. Staging takes up to a fifth or 2 GiB, twice that in a fold, but only of free space | All three places say which they mean |
| An absent validator | It limits no block's size, but delays a block that it should lead | The changelog claims only the first |
| A flooding member | Each member now has a share of the API too | The page on access says that it crowds nobody out |
| Wall clocks | They move timestamps by at most 43 s a day | The changelog says so |
| Open homes | `deploy init` now writes closed ones | Fixed in the product |
| A stale or halted node | It gives its final blocks' results, marked `stale` | The page on operations names that exception |
| Undoing an upgrade | Only a change of layout must be provisional. A new layout, or a repair without an inverse, closes the way back | The README and the page on migrations say so |
| Answers in a sweep | None differs, and three kinds of request wait | The map and the page on migrations list the three |
| A slow validator's budget | It is promised, and the overrun is a bug | It is no longer listed as a limit of the design |
| The bad day's overruns | Three of the four runs had one. The payday's came after F | The table shows it |
| A new index or sum | One that starts empty works at once | The limit names that exception |
