# A returning validator applied a given-up block from its consensus storage (K147)

- **Found by** seeds 479 and 1033 of `disasters`, and shown on real processes by a model. The validator halted as an old home, and so did a follower that took the block from it.
- **Cause.** Consensus delivered its stored blocks at once, before any peer had said that their term still runs.
- **Fix.** Delivery begins when the roll call is answered. It also begins when a recovery asks for testimony, or a peer shows the seal of the block that the validator voted for, since that block may exist nowhere else.
- **Test.** `a_validator_applies_no_given_up_block_from_its_consensus_data` was an expected failure, and now also demands that the validator votes again.
- **Cost.** After a start, those blocks wait for one round trip to a quorum.
- **Wrong guess.** That holding them back would hide them from a recovery's draft.
