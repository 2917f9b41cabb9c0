# Tests that changed when state sync stopped starting over

| Test | Demanded before | Demands now |
|---|---|---|
| `a_state_that_is_given_up_for_lack_of_room_is_not_kept_open_and_the_blocks_stay` | On a disk of 2 states the node removes its state, keeps no removed file open, and has all its blocks after a power cut in the download. Removing the state on such a disk was the bug | The same, with the same seed and faults, on a disk of 1.05 states, where the node still removes it. It waits for the download's marker, and then asserts that the state is gone |
| `a_state_stays_for_the_download_on_a_disk_of_two_states_and_so_do_the_blocks` | New | On the original disk of 2 states, with that seed and those faults, the state stays, and the other two demands hold |

`the_channels_numbers_are_pinned` now builds its bare peer from the library's own handshake. Its assertions are unchanged.
