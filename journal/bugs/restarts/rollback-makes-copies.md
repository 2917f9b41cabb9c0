# Going back to 0.5.0 and forward again made copies of all homes

Found by a model that wrote none of the code, before 0.6.0 was released.

**How it showed.** After the second upgrade the chain waited for `node vouch`, which refused every home.

**Cause.** 0.5.0 replaces the birthmark with one that names no vote. The machine still remembered a vote, so the home seemed to be behind it.

**Fix.** Such a mark is behind only if it is older than the machine's memory. The vote record must still hold the remembered vote, so an image that 0.5.0 has run is contradicted.

**Test.** `a_home_that_0_5_0_ran_last_is_an_original_unless_the_machine_has_seen_a_vote_since`, in `home/src/provenance.rs`. No cost.
