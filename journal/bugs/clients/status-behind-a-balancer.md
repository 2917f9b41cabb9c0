# `status` failed on a balancer's dead backend

**Found** by a model that read the weakened tests of 0.7.0.

**Cause.** It asked each address once, and took a gateway's error for the node's answer.

**Fix.** It asks a busy address up to four times.

**Test.** `test_status_gets_a_nodes_answer_whichever_backend_has_its_turn`, which fails without the fix.
