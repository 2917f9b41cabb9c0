# Expiring holds left room for only 500 payments

**Found by** a model, testing 0.7.0 from outside. One member's 60,000 holds fell due at once. That block took 500 of 20,000 payments, and 1,500 accepted ones expired.

**Cause.** The share of scheduled calls was in weight and time. What they wrote, about eight times a transfer's bytes each, came out of the block's write limit with no bound.

**Fix.** The share is in bytes too, so all three of a leader's limits are divided alike. It is the leader's choice, and so holds on every protocol.

**Test.** `scheduled_calls_leave_payments_their_part_of_the_write_limit`.

**Cost.** The first block of such a wave releases fewer holds, until the pace has learned what they write. A leader's head start still leaves out the time of scheduled calls.
