# One member took a validator past its 3 GiB (K5, K6)

**Found** by a model, testing 0.7.0 from outside. A pool full of 120 kB calls, and malformed arrays on 4,950 connections, took 3,336 MiB.

**Wrong guess.** An error's text was cut but kept its capacity. With that fixed, the script still reached 3,226 MiB, and its control 3,100.

**Cause.** Two parts, each measured once by itself. The full pool and its blocks take 2,589 MiB, and 2,483 on a validator that has no clients. The busy connections take 630 MiB.

**Tried, and kept.** One member has 2,048 connections at most. The script then reached 2,797 MiB, but its control 3,083, which is over the 3,072. Each ran once.

**Tests.** `a_member_has_a_bound_even_while_seats_are_free` and `a_detail_that_is_cut_frees_the_rest`.

**The rest of the cause.** The allocator never returned freed memory, so peaks at different times added up. In one run with calls of 7.5 kB, two validators without clients reached 2,272 and 2,382 MiB and stayed there. A third, set by a debugger to return it, reached 1,656 and fell to 353.

**Fix.** A node returns what it frees while it has over 1.5 GiB, and its machine or control group has less than that left. With those calls and four members on 7,740 connections, the peak fell from 3,179 to 2,252 MiB. Each ran once, with no cap, and the second on a build that always took the room for short, as it is under a cap of 3 GiB. `a_freed_block_goes_back_to_the_system_only_while_memory_is_short` tests the rule.

**Cost.** While memory is short, blocks pay for page faults again. That was not timed.
