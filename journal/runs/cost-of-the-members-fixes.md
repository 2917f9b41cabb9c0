# What the fixes against one member's calls cost

No cost showed beyond the noise. 0.7.0 and 638981f6, which has other fixes too, ran in turn on an otherwise idle virtual machine, three times each.

Each run had 300,000 newly generated accounts, four two-core validators and 1 s blocks. `stepwise load` sent 3,000 transfers a second, and a second one was set to 30,000 more for six seconds. The backlog outlasted the measurement.

| Each run | 0.7.0 | With the fixes |
|---|---|---|
| A block's µs for each call, in steady traffic | 23.9, 17.9, 20.6 | 20.3, 21.0, 21.3 |
| The same in blocks of over 6,000 calls | 20.9, 13.4, 13.4 | 13.6, 14.2, 13.5 |
| The largest block's calls | 7,872, 12,900, 12,737 | 12,756, 12,585, 13,514 |
| The slowest block's ms, of 333 | 578, 284, 203 | 258, 241, 234 |
| Processor seconds, with the clients | 119, 97, 97 | 102, 99, 103 |

The medians are 2% higher for a call in steady traffic, and 5.5% for processor time. Both are inside 0.7.0's range, but one slow run widens that, so a cost of a few percent is not ruled out. No migration was timed.
