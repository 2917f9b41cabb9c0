# Where the time goes

**The questions,** written before the runs. All need the main job at full size: 60 two-core validators with 20 million accounts, on [the bad day](bad-day.md).

- The last run's cause was only inferred. Which threads read the disk, from when on, and what holds the memory?
- After each large change: how far are H to F and the time from the upload from their limits, who is last, and why?
- At which rate, and in which change of layout, do the promises first break?
