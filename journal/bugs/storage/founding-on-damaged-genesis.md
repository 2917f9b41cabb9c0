# The ceremony founded a chain on a damaged genesis folder

**Found by** a model that wrote none of the code, on 0.5.0. With one flipped bit, every step exited 0. The chain took payments, and all four validators halted for good at the first read of that page.

**Cause.** Seeding copied the files unread, so the root that operators compared was only the folder's claim.

**Fix.** `ceremony assemble`, `check` and `join`, and everything that seeds a home, read every page first.

**Test.** `test_no_home_is_seeded_from_a_damaged_genesis_folder` in `tests/test_deploy.py`.

**Cost.** One read of the folder for each command, and two for `join`, which must refuse before it writes the home.
