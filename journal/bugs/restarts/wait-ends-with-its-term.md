# A restored validator served an old block as it entered the next epoch

Found by the simulation, in seed 693 of the disasters.

**How it showed.** Most validators were restored to just before a change of roster. One answered from the epoch's last block, though a later one had been final before it started.

**Cause.** Everybody in the old epoch had answered its roll call, so it counted as rejoined, and only its wait for an informed quorum kept it from serving. That wait ended with the old term, and a roll call that has just begun reports none.

**Fix.** A validator that is waiting when it enters a term must rejoin there.

**Test.** `a_restored_validator_that_waits_serves_nothing_on_its_way_into_the_next_epoch`. Without the fix it serves block 17 while 21 is final.
