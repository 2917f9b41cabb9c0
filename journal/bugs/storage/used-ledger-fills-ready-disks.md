# A ledger that had been in use filled disks that were ready

**Found** by a model that tested the first fixes to the room for a migration. Members placed 24,000 holds by calls (320 MiB). Two validators had 219 MiB free, `node ready` asked for 189, and both halted two blocks into the fold. It took about 400 MiB. With the same holds from a genesis nobody halted.

**Cause.** The figure allowed for one chunk in both forms, as if each chunk freed its old files. That holds only for files in the order of their keys, which an import writes. Calls append pages in the order of time, so a chunk replaces a part of every file and frees none.

**Fix.** A node samples its branches, and finds the most bytes that a sweep would have replaced while their files are still needed. It asks for that too. The script now ends with a refusal.

**Cost.** A used ledger can be asked for the room of a second one. Emptying the emptiest files when the disk is short would lower that, and is not built.

**Tests.** `files_in_the_order_of_their_keys_are_held_one_at_a_time_and_mixed_ones_to_the_end`, and one on a real store in `state/tests/suite/warming.rs`.

## A second cause

**The control broke once,** on a machine with a load of over 100. On a fresh ledger with 30 MiB more than the figure, two validators halted for lack of space, and were back in about 4 s. It broke again in one of seven runs at a load of 50 to 100.

A list of a validator's open files showed that those of a swept chunk stayed open for one or two blocks after their removal. A recording of the stacks that closed them named the holder. The API keeps each state for two seconds, so that clients can compare nodes, and with blocks of 1 s that holds up to two more chunks. The simulator's seeds have no API.

My first two guesses were wrong: files that the cleaner had yet to empty, and the handles of a block that is run before its parent is stored. Emptying the emptiest files would not have helped.

**Fix.** While a migration is short of room, the API keeps no earlier state, as the node already kept none for its peers. In four runs nobody halted, and the least free space was 30 to 76 MiB, where it had been 21 to 28 or none. In the run that I read closely, no large removed file stayed open. The tests are `a_node_that_is_short_of_room_keeps_no_earlier_state` and `a_disk_that_is_short_in_a_migration_keeps_no_file_of_an_earlier_state`. Neither runs a node with its API on a short disk.

**Cost.** Such a node answers from its latest block only, so a client that compares it with a slower node may have to ask again.

**`paid-ledger-fills-ready-disk`** showed the first bug after 2 million plain transfers on 4.5 million accounts, where an absent validator stayed halted. After both fixes it held twice, with 10 MiB over the figure. That was 232 MiB after 1.3 million transfers, and 294 MiB after 2.2 million.
