# Tests that the change of allocator and the last merges changed

| Test | Change | Why it is as strict |
|---|---|---|
| `shipped_modules_match_their_sums_and_are_named_as_their_files` | It expects 68 modules, where it had 66 | Two planted mistakes in schedules were added. Each module is still checked |
| `a_buffer_keeps_its_bytes_as_it_grows_and_shrinks_through_the_widened_sizes` | Removed | It tested a wrapper of mimalloc that was added and removed in the same work. `a_freed_block_goes_back_to_the_system_only_while_memory_is_short` is unchanged |
