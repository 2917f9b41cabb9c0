# Damage in the index's tables was never mended, or aborted the node

A model suspected it by reading. A seeded test that flips, cuts or removes each file then showed three faults.

**Causes.** The store never compares the checksum of its list of tables, and one flipped bit there aborted the process. A cut list gave an error that was not taken for damage. Damage that a read met after opening stayed for good.

**Fix.** The index compares that checksum before it opens. After any failure the node reads every record, and if one is damaged it starts a new index. The old one still answers for what it can and the new one lacks.

**Tests.** `whichever_file_is_damaged_cut_or_lost_the_index_is_right_or_refuses_and_mends_itself` and `damage_that_shows_only_after_opening_costs_only_its_own_blocks_and_is_mended`.

**Cost.** Statements get 503 during that reading, and the blocks that the node has are indexed a second time.

**A full disk (K57)** did not hang the indexer in three tries on a real follower. It logged each failure, refused, and answered 5 s after there was room.
