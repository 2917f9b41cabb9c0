# `devnet recover` signed away a final payment unasked

**Found by** a model that wrote none of the code, in two runs of two.

**How it showed.** With three of four homes lost, it gave up a final payment, said so afterwards, and exited with 0.

**Cause.** It refused only a loss that was certain, and signed for a possible one.

**Fix.** It refuses a possible loss too, unless given `--accept-loss`, as `recover draft` does.

**Test.** `a_chain_that_lost_most_disks_goes_on_under_its_id_with_every_final_block` now demands that refusal first.
