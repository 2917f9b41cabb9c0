# A returning validator applied a given-up block from its consensus storage (K147)

- **Found by** seeds 479 and 1033 of `disasters`, and shown on real processes by a model. The validator halted as an old home, and so did a follower that took the block from it.
- **Cause.** Consensus delivered its stored blocks at once, before any peer had said that their term still runs.
- **Fix.** Delivery begins when the roll call is answered. It also begins when a draft asks for testimony, or a peer shows the seal of the block that the validator voted for, since that block may exist nowhere else.
- **Test.** `a_validator_applies_no_given_up_block_from_its_consensus_data` was an expected failure, and now also demands that the validator votes again.
- **Cost.** After a start, those blocks wait for one round trip to a quorum.
- **Wrong guess.** That holding them back would hide them from a recovery's draft.

## A validator that is offered the loss

- **Found by** a model, on real processes. A validator that had also lost its mark returned before the recovery's first block. It halted in 3 of 3 runs, and the follower in 2.
- **Cause.** Its peers offered it the recovery, and it testified to itself to weigh that. With no mark it takes the chain for stopped, so the testimony began delivery.
- **Fix.** Weighing a recovery that accepts a loss begins no delivery. The validator still suspends its votes, and objects by its votes and certificates.
- **Test.** `a_validator_that_is_offered_a_loss_applies_no_given_up_block`, which fails without the fix. On real processes all five nodes then served in 3 of 3 runs, and in the control.
- **Cost.** Stored blocks that such a recovery does not give up come from peers, unless the draft asked this validator.

## What remains

`GET /v1/recovery`, which the `recover` commands send to the nodes that they are given, still begins delivery. If it reaches such a validator before the recovery's first block, that applies the given-up block and later halts. In one run of one on real processes its follower halted too. No node confirmed the lost payment, and the chain went on.

`known_issue_a_validator_that_is_asked_to_testify_applies_no_given_up_block` shows it. No fix was tried: a draft must see every final block, and an offered loss may yet be replaced by one that keeps this block.
