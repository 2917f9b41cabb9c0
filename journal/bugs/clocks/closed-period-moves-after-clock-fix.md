# A closed period grew after the validators' clocks were corrected

A model found it, testing 0.7.0 from outside.

**Cause.** A period was over once a stamp had passed its end, but stamps that are ahead later go back.

**Fix.** The follower's own clock must have passed the end too. Corrected stamps then all lie after it. Ending a period at its first crossing lost, since one stamp in 2099 would empty every later day.

**Test.** `a_period_is_not_over_until_the_nodes_own_clock_has_passed_it`.

**If the follower's clock was fast too.** The index now stores where each time has divided the blocks in an answer. Once corrected stamps would move that place, it refuses the time and names both heights.

Keeping the old place lost, since two followers would then differ in silence. The test is `a_time_that_has_closed_a_period_never_divides_the_blocks_elsewhere`.

**Cost and limit.** The first answer for a time costs a synced write. A follower cannot know what another has answered, so a bank that changes followers must compare `from` with the last `to`.

The script now has to run `node accept-clock` under the fast clock too, since that command names its own time. Unchanged, it never gets the stamps ahead, and is void. A copy with that one change holds: the periods are blocks 1 to 11 and 12 to 84, with all five payments. Its control holds too.
