# A follower's relay started over at any 429

Found by a model that wrote none of the code, by reading.

**How it showed.** In a test, an upstream node refused the first 20 of a follower's 100 large calls. None of the other 80 ran.

**Cause.** Any refusal began a new round from the first call, so nothing behind the first batch was sent. A refused governance message held up all calls in the same way, and the HTTP client dropped the rest of a batch at its first refused part.

**Fix.** A refusal or a failure passes the turn to the next upstream node, and the round goes on. Refused batches are offered again, one at each tick.

**Test.** `refused_transactions_hold_up_no_later_ones_and_are_offered_again` in `crates/testing/sim/tests/nodes/overload/relay.rs`. The governance and HTTP parts have no test.

Since [a follower asks upstream first](lasting-overload-expires-accepted.md#on-followers), the client hears of the refusal, and the test is `refused_transactions_hold_up_no_later_ones_and_run_only_if_they_are_sent_again`.

**Cost.** Later calls can run before a refused one. What an upstream node took just before it died is sent again at the next round, within two blocks, and not at the next failure.
