# One member took a validator past its 3 GiB (K5, K6; open)

**Found** by a model, testing 0.7.0 from outside. A pool full of 120 kB calls, and malformed arrays on 4,950 connections, took 3,336 MiB.

**Wrong guess.** An error's text was cut but kept its capacity. With that fixed, the script still reached 3,226 MiB, and its control 3,100.

**Cause.** Two parts, each measured once by itself. The full pool and its blocks take 2,589 MiB, and 2,483 on a validator that has no clients. The busy connections take 630 MiB.

**Tried, and kept.** One member has 2,048 connections at most. The script then reached 2,797 MiB, but its control 3,083, which is over the 3,072. Each ran once.

**Tests.** `a_member_has_a_bound_even_while_seats_are_free` and `a_detail_that_is_cut_frees_the_rest`.

**Open.** Nobody has traced what holds the blocks' memory. No test shows it, since a run needs 12 GB.
