# With two URLs and one down, the other could fake a success or a page

A model found it with a mock node.

**Cause.** Both clients let one node stand in for another that was out of service.

**Fix.** Both nodes must agree, also on governance and in Python on a member's keys. Otherwise the outcome is unknown. Whoever runs both nodes gets the old rule with `--trust-either`.

Checking seals lost: no seal shows that a filtered page is complete, and a member may not read whole blocks.

**Tests.** `test_one_of_two_cannot_fake_a_success_while_the_other_is_down`, `test_one_of_two_cannot_fake_a_page_that_the_other_cannot_give` and `test_one_of_two_cannot_fake_a_success_or_a_page_while_the_other_is_down`.

**Cost.** By default, failover for outcomes and the feed now takes three URLs. With two, a payment still runs, but is unknown until both nodes answer.
