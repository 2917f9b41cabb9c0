# Behind a balancer, one node's 410 ended the mirror

A model found it, testing 0.7.0 from outside.

**Cause.** Python ruled a URL out at its first 410.

**Fix.** It asks six times, as the commands do.

**Test.** `test_one_410_does_not_rule_out_a_balancer`.

**Cost.** A true 410 takes six requests.
