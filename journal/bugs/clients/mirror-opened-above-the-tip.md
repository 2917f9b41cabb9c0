# A mirror that was opened above the chain's tip kept wrong books in silence

**Found by** a model that tested on real processes. The opening balances were of a block that a recovery gave up, or of a former chain. Until the chain reached that height, the mirror missed every payment, and `run --until` succeeded.

**Cause.** A node skipped the check of a cursor's hash above its tip, and gave an empty page. The mirror asked nothing if `--until` was at or below its opening.

**Fix.** A node answers a client's own cursor with a hash only once it has that block. A new mirror first has its opening confirmed, and stops if the nodes stay below it for 20 seconds.

**Tests.** `test_a_mirror_that_was_opened_on_a_lost_block_calls_no_block_complete` and `test_the_feed_confirms_no_hash_of_a_block_that_it_has_not_reached`.

**Cost.** A new mirror also stops if the node that it asks lags that long, or lies about its height. It can then be started again.
