# A 202 is given against the present block, whatever the coming ones will hold (open)

**Found** by models, testing 0.9.0 from outside. None of these needs a fault, and in each an accepted payment expired:

| What changes after the 202 | How many expired |
|---|---|
| The block time or the capacity falls, as planned | 8,034 of 17,000; 482 of 1,884 |
| A fold begins, and a transfer weighs 13 | 229 of 900 |
| The validator leaves the roster | 23 of 1,058 |
| A correction's calls run first in each block, with no share of their own | About 45%, in three runs |
| Nothing, but the call reads an index or sum that is still being built. Its status then says `parked` | All 4 |
| Nothing, but the validator has just woken from a pause, and the chain is past the expiry | All 6 |

**Cause.** The pool multiplies its part of the next block by the blocks of a call's life, and weighs the call under the present rules.

**To try.** One function that gives a call's weight and the room in each coming block. A correction needs a share, as scheduled calls have.

**Test.** `calls_that_are_accepted_before_blocks_shrink_run` is expected to fail.
