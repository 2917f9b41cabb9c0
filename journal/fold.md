# Converting whole accounts

## The problem

A conversion of one item at a time cannot re-key, split, drop or total entries. `marrow-v3` needs two of those: holds
under (currency, id), and a count of them in the header. So the header cannot be read until every hold has been, and the
busiest account has 2 million. That is seconds of work, so it fits no block, and nearly a tenth of all calls touch it.

## What we chose

A small account converts at once. A large one builds its next generation of entries out of sight, over several blocks,
and only its own operations wait. [migration.md](../docs/migration.md#conversions-that-restructure-an-account) has the rules.

**Every folded account moves to the next generation**, the small ones too. Otherwise the root would show which way an
account took, and the offline migration would have to know the threshold.

**"Large" is defined by trying.** A count of entries does not bound the work, since a step may burn 5 million gas. An
account is large if its size, or its fold so far, passes a weight. That depends on content and converters alone, and
a repair can only make an account larger. So an account with a job never converts on access, and the two paths cannot meet.

**There is no phase that clears the old generation.** The starting design had one. But the old entries are one subtree, and
dropping it is one splice. The block of the flip had a commit of 107 to 167 ms on four validators, like its neighbours.

**Equal keys are found by counting.** A job cannot remember 2 million keys, and a lookup for each would cost more than the
fold. The trie knows how many items lie under a prefix, so after each turn that must equal the number made.

**Holdings are compared entry by entry first.** When the bytes are equal, which is nearly always, nothing is added up. Only
differences go into the job's record, in 192 bits so that a sum cannot overflow and park a sound account.

**Scattered keys pay for their pages.** New keys that keep their order land in one place, and hashed ones would rewrite a
page each. Charging every key that is out of order would make an account with two currencies up to 18 times too heavy. So a job
looks up where each 512 new entries land, and pays for each further place.

### How demand reaches the state

A transaction that is left out is in no block, so followers cannot see that it waits.

| Option | Why not |
|---|---|
| No demand: all large accounts first | Finding them means a walk of the whole state at H, and the busiest may still be last |
| A field in the header or the body | Both encodings are released |
| The waiting transaction in the block, without a receipt | Receipts would no longer match transactions one to one, and a query could not ask |
| **An unsigned governance message** | Chosen. It has a share of the block and a way to the leaders already |

Anyone can send one, as anyone can query. It is valid only for an account that nobody can use anyway. The worst that a
stranger can do is ask for 63 other large accounts, which then take turns with the busiest.

A pause does not stop a job in demand. We first thought that it should, but then pausing at a bad moment would freeze the
busiest account until its payments expired. Conversion on access goes on in a pause, and this is the same thing spread out.

### The pool

Left as they were, waiting payments would have counted as candidates, and transactions go before the sweep. So they would
have crowded out the steps that they waited for, and then rested for up to 8 blocks after the flip. Now the node that holds
them neither offers nor forwards them, and lets them go in order when the flip is final.

## Measured

Both runs had 20 million accounts, 3,000 transfers a second, and the same four 2-core validators, of which the slowest took
about twice as long as the fastest. Other work on the pace, the store and execution landed between them too.

| | First (7d7c555 or just before) | Second (8d76dc1) |
|---|---|---|
| The busiest account's wait | **15 blocks** | 8 blocks |
| Steps of the job in a block, of about 17,000 holds each | 7 to 11 | 12 to 20 |
| Execution on the slowest validator, at about 14,000 calls | 640 to 1,210 ms | 420 to 670 ms |
| Others' median finality at worst | 40 s | 17 s |
| Transactions refused at least once | 175,896 | 0 |
| Slowest block | 1,873 ms | 1,688 ms |

A rehearsal on our own machine had given 9 blocks, so we expected the first run to pass. Three things changed after it.

- **Looking for an account's entries was the hidden cost.** Two accounts in three have none, but each needs a look to know.
  We had used the sweep's walk, which caches no branch and opens a whole page. A lookup by prefix uses cached branches.
  It also refuses a giant after 64 entries rather than thousands, which matters since clients retry their reads of it.
- **A job uses two cores.** The steps must follow each other, but checking their holdings need not wait. One thread runs steps
  ahead and keeps each accumulator, and the other weighs them in order and makes the cut, so no result changes. On the slowest
  validator's machine 500,000 holds took 702 to 1,246 ms before and 566 to 809 ms after (four runs each, in turn). On our own
  overloaded machine it made no difference, and we nearly dropped it. Commit 7d7c555 has the plain loop.
- **The floor for such steps rose from 25% of the budget to 35%.** That is a real trade: on these machines it takes room from
  other payments. They wait up to three blocks more, so that the busiest account does not wait past ten.

In the first run, the block after the flip had about 25 more releases of a missing hold than usual. Most likely they had
overtaken placements that a full pool had refused. The second run, which refused nothing, had no such excess. Order holds
within one node's pool, so a client that needs one call to follow another must still wait for the first.

## Planted bugs

Each was run against the engine's 11 tests of folds and seeds 0 to 29, of which 12 fold.

| Bug | Tests that fail | The property test | Seeds that fail, by checker |
|---|---|---|---|
| A job ignores equal keys | 1 | | 3 `answers` |
| The flip keeps the old generation | 7 | Fails | 12 `counters` |
| A job skips an entry when it resumes | 8 | Fails | 12 `answers` |
| A failed job leaves its entries | 2 | | 3 `progress` |
| A restart forgets the jobs | 2 | Fails | 6 `halts`, 1 `once` |
| A write stores only part of a small account | 2 | Fails | 7 `answers` |
| A job's entries can be read before the flip | 1 | | 12 `answers` |
| Changed holdings pass | 2 | | 1 `answers` |

The property test uses the sound `marrow-v3`, so it cannot see the three bugs that need a faulty one. Without a planted bug,
seeds 0 to 359 passed: 144 of them folded, with 609 demands.
