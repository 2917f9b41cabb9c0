# A snapshot passed its check without its file of bodies

**Found by** running the test of changed, cut and missing files on a snapshot that has its last blocks' bodies.

**Cause.** A snapshot may lack bodies, if 0.7.0 saved it or its peers had none, and its manifest does not say whether it should have them. So one that has lost that file passes as one of those. Its state is whole. A changed or cut file is noticed.

**Fix.** `snapshot.json` names the first whole block as `first_block`, and the check demands every block from there. Earlier releases ignore that field.

**Test.** `a_check_notices_that_a_snapshots_bodies_are_missing`.
