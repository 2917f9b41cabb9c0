# Damage to old blocks erased the whole node, or halted it for good

**Found by** a model that wrote none of the code.

**How it showed.** In three ways. The oldest file was deleted by hand, and pruning then took its absence for damage. A bit flipped in an old record's prefix, and the scan stopped there. Both erased state and history.
A bit flipped in a file's version, and the node refused to start.

**Fix.** Removing a file that is gone succeeds. After a bad prefix the scan searches for the next intact one. Clients choose a body's bytes, and could plant a record in one, so bodies and receipts that a search has found
are checked against their header. A file whose first record is intact is of format 1, whatever its first eight bytes say. A later format must therefore change the prefix too. Damage to a late block [erases nothing either](../../decisions/no-block-is-erased.md).

The highest block that damaged disks show, which a recovery relies on, was "none" whenever any of the three logs failed to open. It is now read from the headers alone.

**Tests.** In `crates/node/chain/tests/chain/history.rs`: `pruning_passes_over_a_file_that_was_removed_by_hand`, `damage_to_the_start_of_an_old_record_or_of_its_file_costs_no_other_block` and
`a_record_that_a_client_has_planted_in_a_block_is_never_read_as_the_next`. The last caught a first version of the search, which also skipped the true record after a planted one.

Two tests there stated the old behaviour. One took a changed version byte before intact records for a later format: it now changes the record too. The other demanded "damaged" for a flip in the first eight bytes: it now accepts,
for those bytes only, that every block reads right.

**Cost.** A search reads the file from the damage to the next record, once each time that the file is indexed.
