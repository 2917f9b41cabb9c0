# A change of protocol ignored the newcomers of a change of roster, and the chain stopped

**Found by** a model that wrote none of the code. Four updated validators added two newcomers on 0.5.0, and passed protocol 3 for the same height or an earlier one. Both changes locked in, the newcomers halted, and 4 of 6 were left.

**Cause.** Each change's readiness looked at that change alone. Under protocol 2 a newcomer's "ready" also outlives its halt.

**Fix.** A "ready" cannot be withdrawn, so whichever change is decided later must notice the other.

- Newcomers count among those who lack a protocol. With `--leave-behind`, a quorum of the next roster must still have it.
- A validator is ready for a roster only if every newcomer and a quorum of it have advertised the pending protocol, or else the one that the chain has changed to.
- A twin: a newcomer has no say on a pending upgrade, so it is not ready for the roster while its disk has no room for that migration.

No block's validity changes, so this protects chains on protocol 2.

**Tests.** In `crates/testing/sim/tests/nodes/motions.rs`: `a_protocol_does_not_start_while_the_newcomers_of_a_pending_roster_lack_it` and the three after it. On real processes with 0.5.0 the chain goes on in both orders, and with updated newcomers both changes take effect.

**Cost.** A newcomer that is not connected holds up a motion for a protocol. If both motions are decided before either has its reports, both lapse, though one could have stood. On a chain that has changed its protocol, a validator is ready for a roster only once it has a link to every newcomer.
