# The runs of 0.9.0 on separate machines

**The questions,** written before the runs. One machine cannot hold 60 validators with 20 million accounts each, nor their links and disks.

- Now that the trial's scan goes before its shadow run, does the half-speed host finish in the notice?
- What do the replays of a returning region wait for, and what holds the memory in a fold?
- Do 60 eight-core validators carry 15,000 transfers a second through the bad day, and if not, what breaks first?
- On the release's code: each row of the target, with the bad day three times, and once with nothing converted before H.
