# Ctrl-C in `devnet replace` orphaned a node

**Found by** a model that wrote none of the code, on 0.5.0. The newcomer took its seat unrecorded. `down` left it running, and `up` waited for the node that had lost the seat.

**Cause.** `devnet.json` learnt of the newcomer only after the enactment.

**Fix.** It lists the other contender for the seat as `rival`, from before the newcomer starts until the loser has stopped. `down` stops both. `up` and the next `replace` ask the chain who has the seat.

**Test.** `test_down_and_up_finish_a_replacement_that_was_interrupted` in `tests/test_deploy.py`.

**A race in the fix.** `up` asked whether any node held its home just after starting them, and failed on a busy machine. The test showed it, and `up` now waits for their answers.
