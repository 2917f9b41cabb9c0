# A second recovery dropped the block that the first one kept

Found by a model that wrote none of the code.

- **How it showed.** The links were down when a recovery was applied, so operators drafted again. The second draft kept nothing, said that nothing was lost, and a final payment vanished.
- **Cause.** A testimony had only the votes of the present term, while its record carried over as intact. The first recovery's accepted loss was forgotten too.
- **Fix.** A testimony has the kept blocks that are still owed, and says whether their recovery accepted a loss. A node that lacks them is not intact. See [the rule](../../decisions/a-recovery-is-a-proposal.md).
- **Test.** `a_kept_block_is_kept_by_every_later_recovery_until_it_is_sealed` and two tests of rival drafts, in `sim/tests/nodes/recoveries.rs`.
- **Cost.** A draft after a recovery with a loss needs `--accept-loss` again, until a block is sealed.
