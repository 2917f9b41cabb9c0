# `devnet recover` gave up while one node was a block behind

Found by a test that failed once, on a busy machine.

**Cause.** The one intact node committed a further block from its consensus storage, and a quorum fetched it. The command drafted at once, and failed when the last node could not take the recovery yet. Nothing was lost.

**Fix.** It drafts only when all nodes are level, and drafts again if one refuses.

**Test.** `a_chain_that_lost_most_disks_goes_on_under_its_id_with_every_final_block`, unchanged. It does not force the race.
