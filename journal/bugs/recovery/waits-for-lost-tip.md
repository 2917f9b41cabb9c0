# A node kept waiting for a tip that a loss had given up

**Found** by seed 49 of `keys`.

**Cause.** A node that is catching up waits until it has the tip that its peers showed. If an accepted loss gave that block up meanwhile, it waited on until the tip grew stale, for up to 15 s.

**Fix.** It asks for a new tip as soon as the height that it knows to be final falls below the old one.
