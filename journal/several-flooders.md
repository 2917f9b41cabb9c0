# Several floods kept the other members' payments out (open in part)

Found by reading, after [the same fault with one flooder](outage-in-fold.md).

**How it showed.** In a test of one node's queue, some members together send eight times what blocks take. Beside two to six of them, another member's payment was refused for 29 to 69 blocks.

**Cause.** The others' payments grew old in the first long queue, so age began to decide, and flooders always have the oldest. Age was turned off only if one member held a third of the queue.

**Fix.** It is off if the members with over six times the average hold a third together. The longest refusal is then 14 to 16 blocks, and 20 beside ten flooders. With no rule on age it is 10 to 19.
In an overload that follows a start, or eight block times without a block, only the largest counts, as before.

**Test.** `the_age_of_several_equal_floods_does_not_put_them_before_the_others`. The tests of outages now tell the queue that there was one.

**Wrong guess.** A threshold alone seemed enough. After an outage the busiest members hold up to two thirds of the queue, so at a third or a half their payments were given up. At two thirds the floods still kept others out for 29 to 55 blocks.

**What is open.** Right after an outage, several flooders look like busy members with a backlog, and age still decides. So it does beside twenty flooders, which are no longer far above the average.
`known_issue_several_floods_right_after_an_outage_do_not_keep_the_others_out` shows the first.
