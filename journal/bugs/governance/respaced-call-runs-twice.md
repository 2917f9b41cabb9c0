# A repeated operators' call ran again (K87)

**Found** by a model, testing from outside. A repeat with other spacing moved the money twice.

**Cause.** The command compared the texts, and looked back only 14,400 blocks.

**Fix.** It compares the parsed JSON, both to refuse a repeat and to join an open motion, and looks at every decision.

**Test.** `test_a_call_runs_once_however_often_it_is_asked_for_unless_the_operators_say_again`.

**Cost and limits.** `upgrade call` reads each past decision, and a monthly call needs `--again-after`. Only the module knows that `5` and `"5"` are one amount, so those still differ. No test waits 14,400 blocks.
