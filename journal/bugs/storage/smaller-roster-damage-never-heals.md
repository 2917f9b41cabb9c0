# A damaged validator never healed once the roster was smaller than the founders' quorum

**Found by** a model that wrote none of the code.

**How it showed.** After seven validators had become four, a damaged one halted, waited 60 s for peers that were all there, and halted again.

**Cause.** With no state open, it counted its quorum from the genesis document. For the same reason, one that had also missed replacements never connected to its new peers.

**Fix.** While it waits, it reads its stored handovers, asks peers for later ones, connects to the validators that they name, and takes the quorum from the latest term. If it gives up, it says what was missing.

**Test.** `damage_heals_in_a_roster_that_is_smaller_than_the_founders_quorum` and `a_damaged_validator_that_missed_replacements_finds_its_new_peers`, in `crates/testing/sim/tests/nodes/rosters.rs`.

**Cost.** A damaged node checks its handovers twice.
