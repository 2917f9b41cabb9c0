# A provisional upgrade with a new pot passed its motion and could not be uploaded

The tools took an inverse for a way back. Only the chain also compared the registers, at the upload, and by then the authorization blocked other upgrades until it lapsed.

The part of that comparison that needs no state is now `registers::misfit`. The chain, `upgrade propose`, `devnet upgrade` and a module's report all call it, so a changed, retired or prematurely needed register is also refused before the motion.
The commands take the old registers from the module that the node runs, and skip the comparison if a lagging node gave an earlier one. Whether a retired pot still has money shows only in a state, which `runtime check --snapshot` and `rehearse` read.
