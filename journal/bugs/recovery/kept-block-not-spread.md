# A recovery spread without its kept block

Found by a model that wrote none of the code.

- **How it showed.** It was applied to one validator, which crashed once the others had learnt of it. None of them could propose the kept block.
- **Cause.** A handover has only hashes.
- **Fix.** Validators fetch the basis and the blocks, with the new sync request `Proposal`, before they take it.
- **Test.** `a_recovery_spreads_with_its_kept_block`, in `sim/tests/nodes/recoveries.rs`.
- **The script** misses its race when the slow validator leads. It and that of the second recovery were given 0.15 s to see that.
- **Cost.** Each fetches up to two full blocks from one peer.
