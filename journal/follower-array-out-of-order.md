# A follower ran a large array out of order

**Found by** a model that wrote none of the code, on real nodes. [Asking upstream first](lasting-overload-expires-accepted.md#on-followers) had caused it, and no release has it.

**How it showed.** Of 3,000 transfers in one array, each of which spent what the one before had brought, the last 297 ran first and failed, in four arrays of five.
Also, five followers that all listed each other took up to 15 s to say that their validators were off.

**Causes.** The follower cut the array at 512 KiB and sent the parts at once, so the short last one came first. And each follower tried all the others, each of which did the same.

**Fix.** The parts go to one node, one after another. Other nodes than the first are tried only until 3.5 s have passed in all.

**Tests.** `a_large_array_reaches_one_upstream_node_in_its_order` and `followers_that_all_list_each_other_say_promptly_that_their_validator_is_off`, in `crates/node/tests/node/overload/relay.rs`.

**Cost.** A round trip for each 512 KiB of an array.

**Left as it is.** Payments that are sent one by one can still pass each other when the follower turns to another node, as in earlier releases. The API promises them no order.
