# A recovery dropped the next roster's blocks, and said that nothing was lost

Found by a model that wrote none of the code, as a race. The tests force it.

**How it showed.** Two of four validators stopped with a vote for their epoch's last block. The next roster finalized more blocks, and lost its disks. The draft kept that last block, and reported no loss.

**Cause.** f + 1 intact records rule out later blocks *of their own epoch*. `Ending::of` took them to rule out all.

**Fix.** A testimony names the pending change of roster. If the kept blocks reach it, more than f of the *next* roster must be intact, or the draft needs `--accept-loss`. So it does if the kept blocks could themselves have decided such a change. `genesis from-snapshot` shares the rule.

**Twins.** In both a home that was made again became an original with "no vote in the next epoch".

- A quorum of the old roster that had yet to learn that its last block was final cleared such a home. With one true original it then began the next epoch again, and **forked with no recovery at all**. The argument listed this as a limit.
  Now a home that is no original signs nothing once the term's last block may be notarized, and starts the next term as a copy.
- A newcomer got its record from the tip that backups of the old roster showed. Now it must first see a new block.

**Tests.** In `sim/tests/nodes/recoveries/epochs.rs`: `the_old_epochs_records_do_not_rule_out_blocks_of_the_next_one`, `a_home_that_is_made_again_at_an_epochs_end_has_no_intact_record_of_the_next` and
`a_newcomer_that_is_made_again_earns_no_record_from_backups_of_the_old_epoch`. All three failed before. `survivors_that_the_next_epoch_needs_show_that_it_has_no_block` shows that no loss is claimed needlessly.

**The seeded test.** `sim/tests/nodes/disasters.rs` runs whole nodes through lost and restored homes, changes of roster, and careless, repeated and stale recoveries. It posts files to nodes directly, so it leaves out the checks of `recover apply`.
Before these fixes 2 of 40 seeds replaced a final block: one by this bug, and one by its first twin. With them, seeds 0 to 99 passed. It was then aimed more at changes, and with only the next roster taken out of the testimonies, one of the 12 seeds that CI runs failed.

**Costs.** A copied or remade home that starts within a block or two of a change votes only in the new epoch. If the chain needs it at that moment, operators vouch or recover. A newcomer reports one block later.

**A change that no survivor knows of.** This was left as a lead: its motion lies in blocks that none of them knows to be final, which takes a whole notice of such blocks. Marks have since replaced originals and copies, and a new mark bounds the heights that it may have missed without knowing of any change.
It was then tried on whole nodes, with every vote to finalize lost. The draft rightly doubted later blocks: `a_change_that_no_survivor_knows_to_be_decided_leaves_later_blocks_in_doubt`.
But it counted the notice in blocks as of the last final one, and a pending change to longer blocks shortens that. A testimony now gives the shorter notice: `so_does_one_whose_notice_had_fewer_blocks_after_a_change_of_the_block_time`. Neither test has the next roster seal a block, so they show the missing doubt and no lost payment.
