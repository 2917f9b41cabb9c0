# `snapshot diff` passed a folder with a damaged record

**Found by** a model that wrote none of the code, on real processes.

**How it showed.** With one bit of an account flipped, it said that no key differs, and exited with 0.

**Cause.** It compares stored hashes, and reads no page under one that is equal.

**Fix.** After the comparison it checks every page of the folder, and exits with 3 on damage.

**Test.** `a_diff_finds_damage_under_a_hash_that_is_the_nodes`.

**Cost.** It reads the whole state, as `snapshot status` does.
