# New holds keep a migration with a low ceiling from ending

**Found by** a model that wrote none of the code, in two runs of two.

**How it shows.** Under a ceiling of 50 items a block, one member placed 60 holds a block. The sweep converted nothing for 190 blocks, and ended once the holds stopped. No answer was wrong, and payments flowed. `status` called it a bug to report.

**Cause.** The ceiling counts every item that the cursor passes, so the cursor never reached the end of that account. There is no ceiling by default, and the one that `rehearse` proposes is in steps.

New accounts do the same among the headers.

**Fix.** Under protocol 3 a migration is overdue once it has had the blocks to pass, at its ceiling, all the items that there were at H. From then on only old items count. No block converts more than the ceiling, as before.
A step that the ceiling cuts short among new items weighs a whole step. So a block has no more steps than before, and passes up to the ceiling in each.

**Rejected.** Never counting new items. Traffic converts items ahead of the cursor, so a ceiling would no longer set how long a migration takes, which the drill and `chaos --soak` rely on.
Counting only items that were made after H would serve both, but an item does not store when it was made.

**Limits.** Calls that add more than a block's steps times the ceiling still outrun the cursor. So do any under protocols 1 and 2, which are frozen. The notice and the alert name the ceiling, and `upgrade pace` cures it. A model that wrote none of the code showed that on real processes, with both ceilings set. `known_issue_a_migration_ends_though_calls_add_more_items_than_both_ceilings_pass` keeps it.

**Test.** `a_migration_ends_though_calls_add_more_items_than_its_ceiling`, with holds and with accounts. Its control is protocol 2, under which neither ends. The simulation's `counters` follows the new rule. At first it took an account that a demand converts before the cursor moves for old, and failed seed 1200068.

## Under protocol 4

An overdue cursor first skips the new items in front of it, for up to half a step's weight. No ceiling counts those. The former known issue passes with its limit, and protocol 3 is its control.
