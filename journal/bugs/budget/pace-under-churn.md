# Constant restarts slow the sweep and payments more than they should

**Open, not traced, and with no test.** `scripts/benchmarks/migration.py churn --seed 1` shows it, at `fb5e963`.

A migration should take at most twice its time with no fault, which was 18 s to v2 and 24 s for the fold. Seeds 1 to 3 took 44, 30 and 24 s, and 66, 49 and 62 s.
With seed 1, finality p99 to v2 was 14.8 s and the slowest payment took 18.1 s, where 0.6.0 had 6.8 and 11.1 s.

Many of the fold's blocks took 60 to 90 steps, a third of the usual 240, although no return used more than a third of its deadline. The first suspect is the offer of a validator that has just caught up: it has little staged and cold caches, and the leader follows the lowest offer for steps and for calls.
The second is that blocks wait for it while another is away, since seven blocks took 44 s.

One run with no fault took 30 s, with a block of 1.5 s. Another network shared its disk, and the run's logs were not kept.

A third is exactly what `Limits::steps` leaves by design while any validator has asked the sweep to ease, or offers less than that. Under constant restarts one nearly always has. No run has confirmed this reading.
