# A resend that ran early made other accepted payments expire

Found in the clients' record of [the outage's script](outage-in-fold.md).

**How it showed.** In two runs, 10 and 8 payments were accepted and expired. Each time they came from one request, and those that were accepted just before and after ran with four blocks or more to spare.

**Cause.** A payment that two nodes hold can run a block before its turn at one of them. That node took all that waited before it as left out by the leader, if no more waited than the block had run.
The second time, a payment rests for a block, and goes to the back of the queue. The record shows two such early runs just behind the eight. The nodes' queues were not traced.

**Fix.** Only what ran *past* the first waiting payment counts as a sign that it was left out (`crates/node/node/src/pool/queue/rest.rs`).

A rested payment also lost the head start that all others have while the oldest get in first, so later ones overtook it for eight blocks. It now keeps that. This was fixed first, and was not enough.

**Tests.** `resends_that_run_a_block_before_their_turn_cost_no_other_its_place` and `while_the_oldest_get_in_first_what_has_rested_is_not_overtaken_by_later_ones`.

**Cost.** Several calls in a row that a leader leaves out are noticed only once as many have run behind them.

**It came back.** In one later run, 13 more expired. They and some 30 accepted beside them lost their place and nine blocks, and why was not found. An entry that was left out once no longer counts among those that wait, so a second time may need too little evidence. 

**Second fix.** The second time now counts only if the block ran nothing from before the entry, as when a leader has really passed it. `a_whole_request_that_runs_early_costs_no_other_its_place` and `two_whole_requests_that_run_early_cost_no_other_its_place` failed without that.
Counting such entries among those that wait, as was suspected, would not stop the second case. That this caused the 13 was never shown.
