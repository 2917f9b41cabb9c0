# A leader loaded all that its candidates name before it weighed any

**Found by** a model that wrote none of the code.

**How it showed.** Under a module whose calls name 60 entries of 16 KiB, 500 calls grew validators by up to 452 MiB, though a block's weight pays for 158.

**Cause.** A batch's entries were all read first, and weight is charged only as each call runs.

**Fix.** Entries are read 1,024 at a time, until those alone would fill the block. A later call that still gets its turn reads its own, on one thread. Headers had the same fault outside a fold, and may have 64 KiB each:
they are read 1,024 at a time, and the batch ends once they have 32 MiB. In 0.7.0 one round could still read 512 MiB (K12). No result depends on either, so every protocol gets this. The same calls then grew validators by at most 64 MiB.

**Test.** `a_leader_does_not_read_the_entries_of_all_its_candidates`, in `crates/ledger/engine/tests/engine/loading.rs`. `a_leader_does_not_read_the_large_headers_of_all_its_candidates` read all 8,192 headers for 113 calls before that.

**Cost.** A large batch is read in a few more rounds. Not measured.
