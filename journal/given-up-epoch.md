# An epoch that a recovery gave up can replace the chain (open)

Found by a model that wrote none of the code, on real processes, twice. Its control held. A recovery with `--accept-loss` gave up a change of roster, and the operators passed the same change again. Then an old home started.
If it had pruned its older blocks, the running validators fetched its state: a confirmed payment vanished, and nobody halted. If it had not, all halted over two histories.

**Cause.** An epoch signs under the chain id and its number alone, so the given-up epoch's seals hold in the new one.

**Not fixed, and no test yet.** To try: under protocol 3, have an epoch sign under its handover's hash too. Under any protocol, take no state that does not descend from the node's own last block.
