# The bad day on 60 machines

## The question

On one machine, seven validators take 10 million accounts to `marrow-v2` in 18 s with the new pace, whether or not two are down. That machine has one fast disk,
no distance and equal cores. It cannot answer these:

- Does the pace hold with 60 uneven hosts, when 17 are away and the quorum has only two to spare?
- Do disks of 125 MiB/s bind before the processor does, and does staging delay the commits that share them?
- Can 15 validators return at once within their deadline, over slow links, while the new pool carries doubled traffic?

The smallest cluster that answers them is the target's own: 60 two-core validators, and one machine for the clients. `scripts/benchmarks/bad_day.py` runs it.
