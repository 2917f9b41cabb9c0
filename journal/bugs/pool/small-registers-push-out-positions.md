# Smaller registers push the positions out of the cache

This is open. It was found by the new test of the standard traffic under every shipped module, on 4,000 members with 256 KiB for small parts.

Under `marrow-v4.1` the positions just fit there, and 330 calls a second need a capacity of 557. `marrow-jobs` adds two smaller registers, which no transfer reads. The smallest parts are kept first, so the positions then weigh as reads of the disk, and the traffic needs 2,123.

The rehearsal fails such an upgrade. By default the share is 256 MiB, which is a thousand times the test's. A module could name the registers that its payments touch.

**Tests.** That ledger and all its assertions stay, as `known_issue_smaller_registers_push_no_positions_out_of_the_cache`, which may fail only at `marrow-jobs`. `the_standard_traffic_fits_under_every_shipped_module_beyond_the_cache` now has 60 members.
