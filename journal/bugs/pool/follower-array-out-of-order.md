# A follower ran a large array out of order

**Found by** a model that wrote none of the code, on real nodes. [Asking upstream first](lasting-overload-expires-accepted.md#on-followers) had caused it, and no release has it.

**How it showed.** Of 3,000 transfers in one array, each of which spent what the one before had brought, the last 297 ran first and failed, in four arrays of five.
Also, five followers that all listed each other took up to 15 s to say that their validators were off. With one validator paused, four took up to 26 s, even the one whose own validator was well.
An upstream node that could not be reached held an open request for 10 s.

**Causes.** The follower cut the array at 512 KiB and sent the parts at once, so the short last one came first. And each follower tried all the others, each of which did the same.
New payments went to whichever node had the relay's turn. A readiness check that failed at once counted as a sign of life.

**Fix.** The parts go to one node, one after another. Other nodes than the first are tried only until 3.5 s have passed in all. New payments stay with a node that takes them, and a failed check ends the wait.

**Tests.** `a_large_array_reaches_one_upstream_node_in_its_order`, `new_payments_stay_with_the_upstream_node_that_takes_them` and `followers_that_all_list_each_other_say_promptly_that_their_validator_is_off`, in `crates/testing/sim/tests/nodes/overload/relay.rs`. The failed check has no test.

**On real nodes.** The finder's scripts held in one run each. The five followers answer in 3.8 s.

**Cost.** A round trip for each 512 KiB of an array. An upstream node that accepts payments and cannot get them run delays each until the relay has sent it to another, which does so every two blocks.

**Left as it is.** Payments that are sent one by one can still pass each other when a failure or a refusal turns the follower to another node. The API promises them no order.

## The relay's copy

With that fix another such model still saw 3 of 28 arrays run out of order through a follower of four validators, and none of 16 sent straight to one.

**Cause.** Every two blocks the relay gave all that waited to the next validator, even an array that had just been taken, or that blocks were working through. A leader files each transaction under the validator that
sent it first, and takes from the validators in turn. So it ran the array's head and tail interleaved: 2874, 1851, 2875, 1852.

**Fix.** What was taken together is sent again only once it has waited three blocks, and a whole round has run none of it.

**Test.** `an_array_that_takes_several_blocks_runs_in_its_order_through_a_follower`, in the same file.

**On real nodes.** Of arrays of 3,000 through a follower, 4 of 30 ran out of order before, and none of 60 after. None of 30 did that went straight to a validator. Most took two to four blocks.

**Cost.** A payment whose validator stops or is cut off goes to the next after three or four blocks, where it took up to two.

**What is promised.** No order, and docs/api.md now says that this holds within an array too. An array still reaches two validators if its client resends it, or if it stands still behind a backlog.
And a node moves forward what is near its expiry, or from a modest member. Mending the first two would take a leader that keeps each transaction's place with every sender.
