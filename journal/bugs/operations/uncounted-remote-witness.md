# A restarted validator counts too few remote witnesses

`node ready` on a rebuilt validator counted 2 remote witnesses where there were 3. This is still open.

The first guess was that the roll call drops replies that come after a quorum's. It does not, since its nonce changes only with a testimony to a recovery.
But a validator learns of a peer's witness only from a call or a reply, and stops calling once it votes. A peer that connects after that is not counted until one of the two calls again.
The test reproduces that with a partition. Nothing recorded whether it was also the cause in the operator's trial.

Nothing but the report reads the count. A fix needs a message on each new connection, which was too large a change for a release candidate.
Until then the line says how many are "known to have" a remote witness, and that the chain "may need" its operators.
