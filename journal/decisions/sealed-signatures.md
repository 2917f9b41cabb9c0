# Who may leave a block's signatures to its seal

**Decision.** A validator that is catching up checks no member's signature in a final block. Everybody else does, and so does that validator for any block that is not final or that comes while it is level.

## The problem

A model's study of 0.9.0 put signatures at 5.0 of a call's 31.7 core-µs. A replay has no pool that has checked them already, and most of the bad day's overruns were replayed blocks.

## Why it is safe

1. A block reaches `Request::Commit` in two ways. Consensus brings it under a finality certificate, its own or a descendant's. A fetch brings it in a linked run of headers that ends in a checked seal, and an ended epoch's run must also lead to its handover.
2. The header names the hash of the body, with every byte of each signature. The engine computes that hash again, so a body that differs fails whoever brought it.
3. An honest validator votes to finalize only once it has the block's state, and so that of each ancestor. It has either checked the signatures of such a block, or known it to be final already. The first seal over a block therefore has f + 1 honest validators behind it who checked, and one would do.
4. No result depends on whether a member's signature holds: a block with a bad one is invalid as a whole. Envelopes compare signatures as bytes. Operators' and validators' signatures are checked as the block runs, as before.

| Case | Checks them? | Why |
|---|---|---|
| A proposal, or an ancestor that is run for one | Yes | A vote rests on it |
| The blocks that a recovery keeps | Yes | They have no seal. Each validator runs them when it takes the recovery, and again as a voter |
| A follower, always | Yes | It is its owner's check on the validators, and the manual promises it |
| `verify`, `snapshot save`, a restore from an archive | Yes | The same. An archive's run may also end at a block that only the operators have signed. Unproven blocks are stored and never run |
| A node's own history after a power cut | Yes | It is eight blocks at most, and a restore shares that path |
| A level validator that hears of a seal before it has run the block | Yes | A machine that is always late would otherwise never be gauged |

For the gauge, a block that was spared its signatures counts a fifth longer. At first it did not count at all. A second reader saw that a machine which is too slow to get level would then never be gauged.

**What is given up.** If a whole quorum sealed a forged call, a validator that was away used to halt at it. It now follows. Followers and the audit still refuse it.

## The gain

It is small on the bad day's hosts. Their `idle` threads check signatures on the core that a block leaves free, so replayed blocks logged `signatures_ms` of 0 to 82, and those threads took 0.1 to 0.3 core-s for each. The gain in wall time was not measured by itself.

`proposals::only_a_validator_that_catches_up_leaves_signatures_to_the_seal` has the cases, and `verify::tests::a_forged_call_that_all_validators_seal_is_caught_before_and_in_a_migration` the audit.
My first version of the latter also forged a call after the last F, and the audit passed. It runs no block after the last upgrade, and says how far it has replayed.
