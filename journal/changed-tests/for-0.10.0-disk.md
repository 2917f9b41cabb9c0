# Tests that changed with the fixes for full disks and damaged staged work

| Test | Change | Why it is as strict |
|---|---|---|
| `a_fault_from_an_unseen_flip_in_a_staged_file_is_no_damage_to_the_state` | It no longer hands the fault's text to `reread_staged_file`, which is gone | It now demands that the commit itself fails with `Fault::Unstaged`. Its other assertions are unchanged |
| `validators_count_the_room_that_the_list_takes` | It reads `growth().records` | `growth` now gives three figures, and this is the former one |
| `a_shortage_of_votes_disk_or_memory_fails` | It is given a `MigrationRoom` of 420 MiB in place of a ledger of 1 GiB, for which the old formula gave 422 | The same free sizes pass and fail. It also fails new indexes, an audit's copy and a state that cannot be read |
| `no_flood_from_other_subnets_ends_a_handshake_from_a_validators_address` | Its body is a helper, which a known issue shares | It asserts the same two outcomes |
| The simulator's record of a halt | It also lists a file that the new fault `FlippedStagedByte` has damaged, for the first halt that names it | The judge is unchanged, and no existing scenario has that fault. A second halt for the file, or one that calls it damage to the state, fails the run |
