# A handover without its block stopped the chain

Found by a model that wrote none of the code, on real processes.

- **How it showed.** An epoch's last block was final on one validator of four. Two others had voted for it, and were killed before they heard that. The fourth learnt the handover, and the first died. The three never made a block, though two held that one and all held its seal.
- **Cause.** A known handover raises the tip, so nobody catches up and votes for the block again. Peers give out only their history, and nothing gave the seal to consensus.
- **Fix.** A validator that has had no block for two block times gives consensus the seal of the next handover, if it voted to finalize that block. The block is then delivered as any final one.
- **Test.** `a_handover_whose_block_is_final_only_on_a_dead_validator_stops_nothing`.
- **Cost.** One check of a seal every two block times, on a node that is stuck below a handover.
