# Converting whole accounts

## The problem

A conversion of one item at a time cannot re-key, split, drop or total entries. `marrow-v3` needs two of those: holds
under (currency, id), and a count of them in the header. So the header cannot be read until every hold has been, and the
busiest account has 2 million. That is seconds of work, so it fits no block, and nearly a tenth of all calls touch it.

## What we chose

A small account converts at once. A large one builds its next generation of entries out of sight, over several blocks,
and only its own operations wait. [migration.md](../../docs/concepts/migration.md#conversions-that-restructure-an-account) has the rules.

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

The second run sent 499,824 transactions, all final, and `verify` passed. Its sweep ended 71 blocks after H, once the traffic had stopped.

## Why a call cost 95 µs on 60 validators

In [the fourth wide-area run](../runs/wide-area-faults.md#the-fourth-run) a call took four times as long after H as before. We guessed that
each first touch rewrote a page of 16 KB. **That was wrong.** Such changes are patches, and a fold block writes 44 to 70 MB, as one of v2 does.

`crates/tools/offline/examples/upgrade_blocks.rs` runs fixed blocks of 19,800 standard calls on 20 million accounts. With the state in the page
cache, 0.2.0 took 28 µs a call in a fold and 14 in v2. With none of it there, block H took 107 to 122 µs. A block meets some 15,000 old accounts, and each
waited for its page of entries alone, while headers were read thousands at a time. That run's H came seven blocks after a power loss.

### The profile

Processor seconds by `perf`, for 4 plain blocks and 24 of a fold with 8 steps each, on two threads with a warm page cache.

| Work | 0.2.0 | After the first three changes below |
|---|---|---|
| Editing and hashing both tries | 12.0 | 7.0 |
| Finding the old accounts' entries: branches, page reads, their hashes | 5.2 | 2.8 |
| Reading headers and named entries | 4.7 | 3.5 |
| Folding small accounts on access: Wasm, resets and holdings | 1.3 | 0.8 |
| Preparing and running the calls | 4.0 | 2.6 |
| The block's own bookkeeping | 2.4 | 1.4 |
| The giant's job, of which Wasm is about 40% | 4.3 | 3.2 |
| The sweep, the same | 3.3 | 2.4 |
| Commit, and the cleaner | 4.8, 0.6 | 3.4, 0.4 |
| Elsewhere, mostly the allocator | 5.0 | 3.6 |

Read the columns as shares. The machine was shared, and code that had not changed ran 25 to 35% faster in the second. We first
took that for a gain of the sweep. The conversion itself is 3% of the work, and a block's calls already kept both cores busy.

### The options

| Option | Result |
|---|---|
| **Read all accounts' entries in waves** (`Tree::few_under`), and keep the pages that will be edited | Chosen. Most of the gain on a cold cache |
| **Edit a page as bytes**, and find its patch by runs | Chosen. Before, every item was decoded, copied and encoded again |
| **Room for 20,480 long records, not 5,120** | Chosen. A block edits about 6,000 pages of entries, which were read and hashed twice. Hashing in edits' reads fell from 0.41 to 0.06 s |
| **Give a folded entry a slot only when a call names it** | Chosen. It matters for accounts of thousands of holds |
| **Hand a job's steps to the other core in one buffer** | Kept on weak evidence. 40 steps took 492 to 740 ms against 501 to 955 on the shared machine, and the idle one shows no gain |
| Reuse each step's own buffers; or align the two threads' data | No gain that we could tell from noise. Dropped |
| Remember which pages lack an account, or have passed their hash | A projected 8 to 10%. The first was [built later](#filters-and-a-reserve-of-memory), and gained less |
| A checksum of each page in its parent, in place of its hash | Not built. A new format and a weaker check, for a projected 8% |
| Hash several pages at once | The library at hand does so only for equal lengths |
| Spare calls into Wasm | Their gas is part of the weight, so each must run |

### Against 0.2.0

Milliseconds on two pinned cores of an idle machine: each run's median, three runs of each build in turn. All header hashes were equal.

| | 0.2.0 | Now |
|---|---|---|
| Calls in v2 | 274, 287, 291 | 251, 263, 271 |
| Calls in the fold's block H | 579, 575, 634 | 526, 576, 449 |
| Calls during the job | 510, 549, 575 | 426, 505, 415 |
| Calls after it | 488, 501, 491 | 399, 441, 405 |
| Cold: the fold's block H | 2,211, 2,233, 1,955 | 868, 960, 991 |
| Cold: H + 2 | 1,105, 1,390, 1,088 | 771, 812, 787 |
| Cold: v2's block H | 482, 466, 519 | **544, 528, 541** |
| 8 steps of the job | 194, 226, 230 | 217, 227, 199 |
| 8 steps of the fold's sweep | 193, 235, 195 | 189, 237, 189 |

We aimed at 1.5 times a block of v2. With 8 steps and the commit, a block during the job now takes 705 ms against 477, which is 1.48. The calls
alone take 1.6 times as long. **The job and the sweep did not get faster.** We did not find out why v2's cold block is a tenth slower.

### The leader's deadline

A payout to accounts of 2,000 holds ran far past the deadline. A batch converted 16 steps' weight of accounts, the next batch was under way
too, and storing them took as long as converting. A batch now ends at 3 steps. What it did not reach is prepared again, so the next batch
is offered only twice the calls that this one kept.

| `Draft::propose` on two threads, three runs, in ms | Before | After |
|---|---|---|
| With no time at all (one run) | 463 | 76 |
| With a deadline of 500 | 770 to 812 | 614 to 694 |
| With one of 1,500, where the block's weight ends most runs | 2,641 to 3,663 | 1,570 to 1,870 |

Storing now takes at most half as long as what came before it. That is less than with standard traffic, so the pace needs no signal of its own for it.

A repair still does not reach a large parked account during a pause. Either cure, more steps or a demand for a parked account, makes blocks that 0.2.0 refuses.

## Why 60 validators still fell short

In [the fifth wide-area run](../runs/wide-area-faults.md#the-fifth-run), 0.3.0's fold carried 15,200 of 20,000 calls a block. We suspected the fold again, and
profiled 0.3.0 live on four quiet two-core machines, with 20 million accounts and 3,000 transfers a second. **They carried all of it.**

| A block of 20,000 calls | |
|---|---|
| Signatures | 40 ms |
| Execution | 230 to 460 ms |
| Commit | 110 to 200 ms |
| The sweep beside them | 45 to 55 steps, about a million items |
| Page cache lost | None |

So the slowest of the 60 machines were about three to four times slower than these, and the slowest set a block's size.
We found nothing wrong in the fold. That is an inference from two runs: those machines were not profiled.

### Filters and a reserve of memory

We built two more savings, and **kept neither**. A simpler form of the first [came later](fold-calls.md). [experiments/fold-speed](../../experiments/fold-speed) has them as patches.

- **Filters.** Two accounts in three have no entries, and each costs a read and a hash of 16 KB to find that out. A Bloom filter of 64 bytes
  for each page spares those. A node learns them between blocks before H, which took 0.8 to 1.3 s.
- **A reserve.** Many virtual machines hand free memory back to their host, and writing a file through such memory is slow.
  So the node touched 128 MiB between blocks, and freed it just before each commit.

Four validators ran three folds to H + 21, with 20 million accounts and 3,000 transfers a second. Each had two cores, which `load` shared, of one
busy AMD EPYC virtual machine that hands memory back. Two validators had filters, another pair in each run, so both kinds ran the same blocks.
All four had the reserve for four blocks, and then not for four. Their roots agreed, and no answer was wrong.

| Without, then with | First run | Second | Third |
|---|---|---|---|
| Filters: median µs a call, from H on | 27.8, 27.1 | 15.6, 14.7 | 16.0, 15.0 |
| The same in H to H + 4 | 33.7, 29.5 | 16.4, 15.6 | 19.9, 19.1 |
| The same before H, where they do nothing | 17.6, 17.3 | 10.0, 10.6 | 10.4, 10.4 |
| Filters: peak memory in MiB, each pair's mean | 1,357, 1,411 | 1,333, 1,373 | 1,373, 1,410 |
| Reserve: median commit after H, ms | 169, 164 | 178, 163 | 188, 162 |
| Reserve: worst commit | 298, 229 | 342, **475** | 296, **402** |
| Reserve: median steps in those blocks | 14, 14 | 46, 47 | 47, 39 |

In the third run, block 3 passed the budget on all four, before either change was in use. Their commits took 1.8 to 1.9 s and ended in the same
2 ms, so the disk that they shared had probably stalled. We discarded an earlier run whose transfers all failed for want of keys.

`upgrade_blocks` ran 16 blocks of a fold with each variant side by side, three times, changing cores each time. All header hashes were equal.

| Milliseconds for the calls | No filters | Learnt as pages are read | Learnt before H |
|---|---|---|---|
| Block H | 551, 626, 447 | 590, 550, 534 | 604, 604, 602 |
| Median of the next 4 | 461, 409, 441 | 504, 434, 428 | 403, 369, 422 |
| Median of the last 11 | 390, 362, 422 | 385, 363, 379 | 396, 380, 411 |
| On a busier machine: block H | 795, 746, 530 | 792, 593, 691 | 749, **1,464**, **1,360** |
| The next 4 | 632, 528, 597 | 586, 529, 528 | 617, 515, 548 |
| Cold: block H | 869, 962, 923 | 912, 1,344, 935 | 1,019, 1,184, 710 |
| The next 4 | 776, 763, 692 | 849, 708, 765 | 646, 727, 693 |

**The filters save 3 to 6% of a call**, or about 20 ms of a block of 1,400. The 60 validators needed a third more calls. They cost about 44 MiB, and
would add a way to get a wrong root. Block H, which most needs help, gained nothing in `upgrade_blocks`. We did not find out why two of its runs took twice as long.

**The reserve saved 5 to 26 ms of a median commit**, the most where its blocks also swept less, and its worst commit was worse in two runs.
That is not worth 128 MiB. The validators shared a kernel with each other and with builds, whose freed memory may have hidden a gain. It was not measured on separate machines.

The filters were sound, as far as we could tell. Each is held under its page's hash, so forks, the cleaner and reused locations cannot make it stale, and a restart
forgets it. Accounts whose bits collide only cost a read, and proofs do not use filters. They take 25 MB, or up to 51 once their tables have doubled.
Their tests caught all seven planted bugs, among them an edit that adds no keys, another page's filter, and one absent account hiding the others.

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

## The rules under protocol 4

A module that declares a fold converts whole accounts: `begin` on the header, `step` on each
entry in key order, then `finish`. It can re-key, split, drop or total entries. An old account never changes
after H, so the result does not depend on how the work is cut. The cursor passes headers only, and takes each
account's entries with it.

| | A small account | A large account |
|---|---|---|
| Is | One whose conversion weighs up to 4 million units, or one step if that is less | Any other: with `marrow-v3`, from about 2,400 holds or 2 MB |
| The sweep | Converts it at once, beside others on all cores | Gives it a job, which takes steps until it is done |
| A call | Converts it in memory. A write stores all of it | Stays out of blocks until the job is done, and then runs |
| A query | Converts it in memory | Gets a retryable `converting` refusal |

A **job** is replicated state, so it survives a restart or a state sync. It stores the new entries under the
account's next generation, which nothing reads. Its last step writes the header that names that generation,
and drops the old entries. The account's items stay `remaining` until then. `/v1/status` lists the open jobs
under `migration.converting`.

**Giants go first.** From protocol 4 on, a fold starts with a job for each of its 64 largest *giants*. A giant has at least one entry for every 250 units of a step's weight,
and at least a 1,024th of all entries. Validators stage these jobs from block H - 1 on. If block H or H + 1 finishes one, that same block can run the account's calls. After that, they run in the block after the job's last.
One core calls a job's steps in order, while the others check and store the results.

Some blocks before H, each node reads all entries once, to learn which accounts have none and to bring the rest into the page cache. It skips this if the entries take more than 2 GiB and more than the headers.
The first call on each old account then reads its entries from the disk, so blocks just after H are slower.

**Demand** moves a job ahead of the cursor. A node that refuses a query sends the message `{"demand": ACCOUNT}` to the leaders. A leader that has to leave out a member's or the
operators' call *urges* every large account that the call names, with a message that only leaders can add.

- Either is valid only for a large account that is neither converted nor parked, so it needs no signature.
- Up to 64 accounts are urged at once, and 64 more are in demand. The urged take turns, a step each, then the others, and then the sweep goes on.
- Before protocol 3 a leader adds demands, and all 64 places take equal turns. So it takes a demand from others only while fewer than 8 are taken.
- Such an account counts as converted `on_access`. A pause or a ceiling on items does not hold it up. A ceiling
  on steps does, and so does the block's budget, of which validators give it at least 45%.
- Nodes keep its transactions pending, and pass them on in their old order once it is converted. If one still waits for another large account, those behind it wait too, but a call that
  arrives after the conversion does not. One whose
  expiry comes first expires, so set expiries 50 blocks ahead. `rehearse` reports the longest wait.

The host adds up the holdings of all old items and of all new ones. If the sums differ, a call traps or runs
out of gas, or two new entries have one key, the whole account is parked, intact. `parked` counts all its
items, `/v1/parked` lists it once, and the sweep pauses itself past 1,000 accounts. A repair of a fold must be
a fold, and starts each parked account again, even in a pause.

| Work in a fold | Units |
|---|---|
| An old item | As in the sweep, with the gas of its step and of all holdings |
| A new entry, besides its bytes | 300 |
| A byte of holdings, where an item's differ from those made from it | 10 |
| A job's turn, which may go on for a whole step's weight. Under protocol 1 it gets only the rest of its step | 4,000 |
| A further page that a job's entries land in, or an account's page of entries on access | 32,000 |
