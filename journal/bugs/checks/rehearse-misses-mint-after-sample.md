# `rehearse` passed a module that it had just seen try to create money

**Found by** a model that wrote none of the code, on real processes.

**How it showed.** The host failed 5 of a rehearsal's 79,200 calls for creating money, none of them among the first 18,000, which are compared. It exited with 0.

**Cause.** Of the failures in its blocks, only traps and lack of gas were findings. Since protocol 2 the host fails a call that changes a total, so the totals no longer show it either.

**Fix.** Every failure with one of the host's own reasons is a finding. On a genesis folder the offline reference now runs under the rehearsal's protocol too. It ran such a call, and blamed the receipts.

**Test.** `a_call_that_the_host_fails_is_a_problem_even_if_the_comparison_lets_it_pass`.
