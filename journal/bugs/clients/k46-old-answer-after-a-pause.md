# A node answered at its old height after a short pause (K46)

A model's checker found it in every record of `campaign7.py`: reads just after a pause of some seconds were up to six blocks old.

**Cause.** A node serves until its last news is 15 s old. It could not tell a pause of its own from a quiet chain.

**Fix.** A thread of the API reads the time since the boot every 50 ms, and so does each read. After a gap of over 300 ms, a read waits until a quorum has shown the tip and the node has reached it, or gets `syncing`. That clock also runs in a suspend, which was not tried.

Putting this in the lifecycle lost. A busy machine that stalls for a moment would then refuse every waiting request, where now one read is a round trip slower.

The first fix had a list of routes, so `/v1/transactions/ID` still answered `unknown` for a final payment. Now every request that obeys a checkpoint catches up first, inside its lane. Only `/v1/sync`, `/v1/seals` and submissions do not wait, since a moment's stall in a rolling update would then keep payments out.
A round of questions goes on if its client hangs up, and its failure is not shared with a request that allows more hops.

**Tests.** `test_a_validator_catches_up_after_a_short_pause_before_it_answers`, `test_no_route_answers_from_before_a_pause`, and two in `routes/tip.rs`.

**Cost.** A request takes one more lock and reads the clock. A node that wakes and hears no quorum refuses reads and governance messages.

**A shorter pause breaks no promise.** It leaves the node as a block that arrives 300 ms late would, and so does a hypervisor that stops the clocks. The node then answers from a final block and names it, and [the manual says that such a read can be behind](../../../docs/concepts/limits.md). Only a quorum's word for each read could exclude that, which `POST /v1/tip` gives to a client that wants it.
`test_a_read_after_an_unnoticed_pause_is_right_for_the_height_that_it_names` checks the answers, with and without `min_height`.
