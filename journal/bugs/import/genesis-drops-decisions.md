# Genesis folders dropped operators' decisions in silence

Found by a model that wrote none of the code, on 0.7.0. `genesis from-snapshot` dropped a way back (K74), and `migrate` all governance state. Both were found by reading.

**Cause.** The successor's check did not know the way back, and `migrate` did not call it.

**Fix.** Both refuse unless `--drop` names each kind. `migrate` may drop the pending upgrade to its own module.

**Test.** `no_genesis_folder_drops_a_way_back_unasked`.

**Cost.** `migrate` on a live chain's snapshot may need `--drop`. The compiler does not yet force a new part of the state into that list.
