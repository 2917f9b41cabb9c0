# A hold through a node that was catching up reported success and held nothing

Found by a model that wrote none of the code. A validator was paused for 6 s, in which a hold was lifted. Asked for a hold as it came back, `upgrade hold` printed the old one and exited with 0.

**Cause.** [The earlier fix](lagging-node-false-success.md) took any later block for proof that a node is level. One that replays what it missed shows later blocks too. `approve`, `submit`, `upload` and `ready` did not even wait for one.

**Fix.** A verdict that a later block could overturn needs a block that is stamped after the command began. A cancellation without `--change` is drafted only on such a view, since an old one may lack the change that is meant.
At first it always waited, and the script of [`locked-change-blocks-cancel`](../governance/locked-change-blocks-cancel.md) then missed the lock height. So in the last 5 blocks before that it does not.
A wrong clock must not take the brakes away, so it is also enough that a node has gone on serving for longer than it may without reaching its peers' tip. A stamp in the future counts as a wrong clock.

Having the node ask its peers for each request needs no clock. It was rejected because nodes of 0.5.0 cannot, and a follower's upstream may be behind itself.

**Under protocol 2.** The same, since no rule is involved.

**Test.** `test_a_node_that_is_catching_up_gives_no_verdict` and `test_a_chain_whose_stamps_differ_from_this_clock_still_gives_a_verdict` in `tests/test_motions.py`.

**Cost.** Such a cancellation, a refusal, a repeat and `upgrade ready` wait for one or two blocks. If the clocks differ, each verdict waits up to 20 s, or 40 s at 6 s blocks.

**What stays open.** If the operator's clock is slow by less than a node is behind, that node can pass for level, by as much as the clock is slow.
In those 5 blocks, a node that is behind by fewer can hide a change that was authorized in them.
