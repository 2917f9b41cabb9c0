# A node answered at its old height after a short pause (K46)

A model's checker found it in every record of `campaign7.py`: reads just after a pause of some seconds were up to six blocks old.

**Cause.** A node serves until its last news is 15 s old. It could not tell a pause of its own from a quiet chain.

**Fix.** A thread of the API reads the time since the boot every 50 ms, and so does each read. After a gap of over 300 ms, a read waits until a quorum has shown the tip and the node has reached it, or gets `syncing`. That clock also runs in a suspend, which was not tried.

Putting this in the lifecycle lost. A busy machine that stalls for a moment would then refuse every waiting request, where now one read is a round trip slower.

**Test.** `test_a_validator_catches_up_after_a_short_pause_before_it_answers`.

**Cost.** A read takes one more lock and reads the clock. A node that wakes and hears no quorum refuses reads at once.

**What no node can notice.** A hypervisor may stop the machine's clocks too. A node that is cut off also answers until it is stale. `min_height` and checkpoints cover both.
