# Old blocks made failing validators discard their vote records

Found by reading, and then shown in the simulation.

- **How it showed.** Consensus kept failing on three validators that had yet to apply their last blocks. A fourth came late and gave them those. All three discarded their records, so the stalled chain could be recovered only with `--accept-loss`.
- **Cause.** Three more blocks counted as proof that the chain moves without the validator.
- **Fix.** The latest must also be stamped after the validator began to wait, by the clock that a quorum agrees on.
- **Test.** `old_blocks_from_a_late_peer_make_no_failing_validator_discard_its_vote_record`.
- **Cost.** None with right clocks. Old blocks still clear the record of a halt, which only shortens the pause after the next one.
