# Removed validators halted a follower that had seen their removal

**Found by** a model that wrote none of the code.

**How it showed.** The founders were replaced, and then started old copies of their homes. A follower that still listed one of them halted for good over "two histories".

**Cause.** A former set's seal is valid for every height of its own epoch, and the follower compared any sealed tip with its history.

**Fix.** A tip from an epoch that has ended is ignored, and does not vouch for a follower. No node counts as caught up below the latest handover that it knows.
A node that is still inside the ended epoch takes its headers only from peers that show the same handover.

**Test.** `validators_that_have_left_cannot_halt_a_follower_that_knows_it`, in `crates/testing/sim/tests/nodes/rosters.rs`, for a follower past the handover and for one short of it.

**Cost.** One more request for each run of headers in an ended epoch. A rival history of an ended epoch no longer halts a node that is past it.

**What remained.** A former quorum that lied on purpose could show the true handover and then [its own blocks](former-quorum-feeds-lagging-node.md). That fix replaced the check of the peer's handover.

**The script** was adapted in one step: it starts the copies from their own folders, and vouches for them, since copied homes no longer start a chain by themselves.
