# Two recoveries from the same backups sign alike (open)

Found by a model that wrote none of the code, on real processes, twice. Its control held. The same backups were restored and recovered twice, with `--accept-loss`. A home left from the first time then reverted confirmed payments on all four validators.
In one run a feed's cursor from the first time was accepted too.

**Cause.** Both recoveries have one hash, so their terms cannot be told apart.

**Not fixed, and no test yet.** To try: put something fresh, such as the draft's basis, into what the term signs under.
