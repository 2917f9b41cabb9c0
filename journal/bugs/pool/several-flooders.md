# Several floods kept the other members' payments out

Found by reading, after [the same fault with one flooder](outage-in-fold.md).

**How it showed.** In a test of one node's queue, some members together send eight times what blocks take. Beside two to six of them, another member's payment was refused for 29 to 69 blocks.

**Cause.** The others' payments grew old in the first long queue, so age began to decide, and flooders always have the oldest. Age was turned off only if one member held a third of the queue.

**First fix.** Age was also off if several large holders had a third together, except after an outage. That left floods that began within 10 blocks of an outage or a start, where a payment was refused for up to 64 blocks,
and twenty flooders at any time, which are not far above the average. Beside those, 206 of the others' 18,000 payments were given up.

**Fix.** That rule is gone. Age now decides only for an outage's backlog: old payments must show within 14 blocks of it, and go on showing. In the tests an outage's show after 10 blocks, and those that grew old in a flood's queue after 18.
The longest refusal is then 10 blocks beside three flooders, and 20 beside twenty, as with no rule on age.

**Tests.** `several_floods_right_after_an_outage_do_not_keep_the_others_out`, and `the_age_of_several_equal_floods_does_not_put_them_before_the_others`, now with twenty too.

**Cost.** In an overload that follows no outage, age gives only its 1% of room for each block. Forty flooders each hold less than the test's busiest other member, so that one is refused first.

**Wrong guesses.** A threshold alone seemed enough. After an outage the busiest members hold up to two thirds of the queue, so at a third or a half their payments were given up. At two thirds the floods still kept others out for 29 to 55 blocks.
The rule on one flooder cannot go too: after an outage of 20 blocks, 180 of the others' payments were then given up.

**What stayed open.** Several floods that went on through an outage of 15 blocks or more leave a backlog like that of busy members, and age decides. After 20 blocks, 17 of the others' 21,000 payments were given up beside three flooders, and 919 beside twenty.
Only the number of refused payments tells the two apart, and those are not checked, so anybody could make it up.
[A checked sample of them](outage-line.md) now does.
