# A long search gave away the place of another member's call (K80)

A model found it by reading.

**Cause.** A page ended after 10,000 calls, seen or hidden, and its `next` named the following one.

**Fix.** A page ends only at a call that its reader may see. Encrypting `next` lost, since its presence tells as much and every follower must read it.

**Test.** `test_a_long_search_does_not_point_at_anothers_payment`.

**Cost.** A search may work for 20 s, and is then refused with the advice to shorten the period. That tells no more than the response time does.
