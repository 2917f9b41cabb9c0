# The bad day on 60 machines, for 0.10.0

## The questions

They were written before the runs. Each needs the target's 60 two-core validators and one machine for the clients, since one machine has neither their capped disks, their short page caches nor their cost of sending.

1. Before the work on speed: what holds the fold and `marrow-v4` between H and F when all is staged, what does a real host compute in a slot, and what holds its memory? 0.9.0's runs left no logs of those two upgrades and no profile.
2. After it: do H to F, a block's time, the overruns and a restart meet their musts, and what stands in the way of the rest?
3. What does the pace by saved work cost if nothing is converted before H? One machine cannot say, since the bound comes from what 15 absent hosts can replay.
