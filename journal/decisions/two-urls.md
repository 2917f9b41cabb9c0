# With two URLs both nodes decide, and the feed needs witnesses

The chosen rule now holds only with `--trust-either`, and [by default both must always agree](../bugs/clients/k44-one-of-two-fakes-a-success.md). It now covers [reads](reads-need-agreement.md) too.

More than a third of two is one. A mock node that said `failed` beside an honest one made both clients report a failure, after which a bank signs afresh and pays twice. With any number of URLs, one node could also forge a page of the feed.

| Option | Why not, or why |
|---|---|
| Check seals in the client | It is the only way to be both safe and available with two nodes. But the Python client would need BLS12-381, the consensus library's certificate format, handovers and recoveries, all written a second time |
| Always require both | It is the simplest. But the manual recommends two URLs for failover, and then no payment would finish while one restarts |
| Let either decide while the other is down | A liar need only wait for the other's restart to have a bank pay twice |
| **Require both, but take a success or a page from one while the other is down or stuck** | Chosen. No single node can cause a second payment, and payments that succeed still fail over |

A node is stuck once its height has stood still for 5 block times and 5 seconds. "Below the claimed height" was the first idea, and lost because a liar can claim any height.

**What remains.** One node that lies while the other is down, or while the whole chain is stopped, can fake a success or a page. Three URLs close that. A plain read still believes one node, and `stepwise proof` is for that.

**Why that is not closed.** Each way was weighed by reading the code, and none was built.

| Way | Why not |
|---|---|
| Check a seal and the block's receipts in the commands | 0.6.0's docs show `tx send --node A,B` with no chain id. With B down, the command has only A's word for which chain it is on. A can found a chain of its own, whose seals are valid. So the check helps only if `--chain-id` becomes required, which breaks those programs |
| The same in the Python client, which always has a chain id | It is possible, at the price in the first row. Also, a seal proves only that some term's validators signed. The one node that answers decides which handovers the client sees, so together with a former quorum it could still lie |
| Require both, always | 0.6.0's docs promise "1 of up to two", and that a URL which fails is passed over. Every payment would end as unknown while one node restarts |

With one of two down, a client trusts one node, exactly as a client with one URL does. So this stays a stated limit of trust.

**The feed.** Honest nodes at different heights give different pages. Taking their common prefix lost, since a liar's empty page is a prefix of every page, and would stall the reader. Clients ask again until enough nodes have given an equal page, and remember
eight pages for each node, so that a slower one can match an earlier answer. A page is now downloaded once for each witness.

**A wrong guess.** At first the Python client asked a frozen node again for every page, at two timeouts each. A node that is found out of service is now left alone for four times as long as finding that took, and 20 s at most.

**Tests.** `test_one_liar_of_two_...`, `test_only_a_success_counts_...` and `test_one_node_cannot_fake_the_feed`, in both `tests/test_paying.py` and `clients/python/tests`.
