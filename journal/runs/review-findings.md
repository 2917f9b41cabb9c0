# Findings of a review

A model that had written none of the code read `engine`, `node`, `chain`, `server` and `offline/src/verify`, looking only for
wrong answers, lost data, stalls, panics and unbounded memory. It did not read `state`, `vm` or `consensus` beyond the
places where those crates meet a peer's bytes. Findings 1 to 5 each have a test that failed before the fix. Test paths are
under `crates/`.

A [second review](#the-second-review), by another model, read what changed after version 0.1.0. A
[third](#the-third-review) read the fold, the proofs, the feed and the ceremony.

## Fixed

### 1. A follower served old state on the word of a node that was behind

A node shows peers its latest sealed block in every condition. A validator makes up for that by asking a quorum, but a
follower took the first answer. With one upstream node off and the other back from an old disk, a restarted follower
answered at height 3 while the chain was at 23.

A follower now takes a tip only from an upstream node that is ready. Having every node withhold its tip until it serves
would have been shorter, but then validators could not restart together, and `verify` could not read a stalled chain.

Test: `sim/tests/nodes/followers.rs`, `an_upstream_node_that_is_behind_cannot_vouch_for_the_tip`.

### 2. A slow follower never learnt that it was behind

It knew the network's height only from the blocks that it was applying, and each of those kept it from being stale. So
its lag had no bound. It passed 9 blocks in the test, where the documented limit is 7. It now asks for the tip once in
every block time. No node declares itself caught up while it knows that it is far behind.

Test: the same file, `a_follower_that_is_slower_than_the_chain_stops_answering`.

### 3. One peer could hold a state sync for ever

A resumed sync preferred its earlier height if any peer offered it. An offer is a sealed header, which a liar can keep
showing without serving a chunk. One validator could so keep a recovering one out, and then hold the deciding vote.

The earlier height now needs over a third of the peers asked, unless nobody offers another. Marking the peers that
failed to deliver was the other option, but it misses a peer that serves slowly.

Test: `chain/tests/chain/download.rs`, `one_peer_cannot_hold_a_sync_to_a_height_that_it_never_serves`.

### 4. One validator with a member's key could keep all payments out

Leaders took the oldest transactions first, and a forwarded transaction's age is its sender's word. A validator that
forwarded a flood dated at height 0 filled every honest leader's block. An honest payment was still pending over 20 s later, at
2 s blocks.

What one node sends past 1/(f+1) of a block now goes behind everyone else's. Bounding the claimed age would not do: the
flood would tie with every honest transaction that had waited as long, and it arrives first.

Test: `sim/tests/nodes/serving.rs`, `a_validator_that_back_dates_a_flood_cannot_keep_others_out`.

### 5. Removing a flooding member stopped payments

Its transactions stayed at the front of each pool until they expired, up to 100 blocks later. They could not run, yet they
used up the bytes that a node forwards in a view and that a leader considers. So the operators' cure for a flood stopped
the payments behind it. A pool now drops what a removed member has signed.

Test: the same file, `a_removed_members_backlog_holds_nobody_up`.

### 6. A peer's 4 MiB decoded to 172 MiB

A list of 838,859 empty uploads took 172 MiB and about 125 ms to decode (three runs, at a load of 140 on 32 cores). That ran
on the task that drives the whole node, and a validator may send 32 such messages a second. The length is now checked first.
The cost was measured, but the flood was not run against a cluster.

Test: `node/src/gossip/leaders.rs`.

### 7. `snapshot diff` could not show a disagreement

Peers keep a state for two blocks and the node's own result was never stored, so the list held every later change.
Replaying the later blocks in the command was the other option. Its memory grows with the operator's delay, and it cannot
see a fault that does not repeat. So the node compares its result with its peers' as it halts, and keeps the list.

Test: `sim/tests/nodes/followers.rs`, `a_node_that_disagrees_records_only_the_keys_that_differ_at_that_height`.

### Slow anonymous senders could keep an upload out

Four stalled bodies filled the API's 32 MiB for governance. The oldest arriving body now gives way to a new one.
[operating.md](../decisions/operating.md) has the options.

Test: `server/src/limits/lane.rs`, `a_stalled_sender_gives_way_to_an_upload`.

### 8. One member's large transactions delayed others at the same node

A node forwards in arrival order, and one member may hold 84 MiB of its pool: about 12 blocks with four validators.
A node now offers 7 MiB of a member's large transactions at a time. Refusing the rest at the door was shorter, but would
turn away a bank that places many large holds on an idle chain.

Test: `sim/tests/nodes/serving.rs`, `a_members_large_calls_hold_nobody_up`.

### One peer could fill a link's inbox

All peers shared one queue. It is now [shared fairly](../decisions/thousand-validators.md#a-fair-inbox).

Test: `consensus/src/network/inbox.rs`.

### Four weaknesses in recovery, first left as they were

Each could cost a node its data, or keep it out, under default settings. Each test failed before its fix.

| Weakness | Now | Test |
|---|---|---|
| A peer that was ahead of all others was the only source of a sync | The latest height that over a third of those asked will serve. The lone offer is the last resort | `chain/tests/chain/download.rs` |
| Validators that all reported damage, as a bug could make them, waited for each other even after the fix | After a minute each opens its own data again. Dropping it was never safe, and reading it is: the damage halts the node again | `sim/tests/nodes/faults.rs` |
| Damage found while opening was recorded at height 0, so peers from old backups could make a node drop the only copy of later blocks | It takes the height from whichever of its history and state still opens. If neither does, there is nothing to keep | The same file |
| One bad record in old history, which any client could read, cost a node its state and all its history | A record that no state needs counts as pruned, with an error in the log | `chain/tests/chain/history.rs` |

## Not fixed

This comes from reading, and has no test.

| Weakness | Bound or cure |
|---|---|
| `verify` from a genesis folder passes on whichever chain a node on the same machine names | The folder is older than the validators' keys, so nothing in it can name the chain. Any other node is refused without `--chain-id`, and the verdict says that only the node vouches for the id. Recording the id in the folder at founding was rejected: an auditor's own import would have none |

## Examined and found sound

| Question | Why it holds |
|---|---|
| Can an id run twice? | The window of receipts covers every unexpired id, is checked against the headers, and is required at each open and sync |
| Can the status `expired` be false? | The pool changes under one lock with the state, and a jump forgets what it did not see |
| Does a result depend on batches, threads or a restart? | Prefetching charges nothing, a call left out refunds its charges, and the one hash-order loop is sorted |
| Does an outcome depend on the cursor? | The cursor changes only weight, and so only which block takes a transaction |
| Do the counters close through parking and repair? | Each old item leaves `remaining` or `parked` once, on access or by the sweep |
| Can other code run? | An upload must match the authorized hash, which is checked again before compiling |
| Can one operator block a motion? | Its open motions and pooled messages have limits of their own |
| Do stamps, heights, pace reports or chunk ids panic a node? | They are saturated, bounded by the node's own height, or refused when decoded |
| Does a crash leave a node stuck? | History is written before state, and a marker covers each install |
| Can locks deadlock? | Every path that was read takes them in the order of `Shared`'s fields |
| Does `verify` work from an archive? | Yes, after the migration has been pruned (`offline/src/verify/tests.rs`), and in one run over HTTP against a real archive follower |

## The second review

It read the changes since 0.1.0 to `state`, `chain`, `node` and `consensus`, and the engine's signatures, execution and calls.
It did not read the fold's jobs and steps, the founding ceremony or the HTTP server.

### Fixed: a returning validator could stall the chain for good

A validator does not sign until it holds the highest sealed block that its roll call showed. If one peer alone had that block's
finalization and then failed, the others could not finalize it without the validator, which waited for it. Four validators
stayed in one view for the test's 600 simulated seconds, with only one of them down.

In 0.1.0 each repeat of the roll call also fed the answers' certificates to simplex, which hid this. A later change stopped
the repeats until the node had caught up. Restoring them passes the test too, but would not help if a liar showed a seal
and left its certificate out. So the seal itself now goes to simplex as soon as it is checked.

Test: `consensus/tests/network/coming_back.rs`, `a_block_that_only_a_lost_peer_knew_as_final_is_still_fetched`.

### Replaced tests

| Test | Judgement |
|---|---|
| The forced race in `sim/tests/nodes/races.rs` | Stricter than the two seeds. With the fix taken out it fails, after 5 polls |
| A half-speed validator at every load, in `node/src/pace/tests.rs` | Its limit of 96% of the budget allowed the 95% overload that was fixed afterwards. It is now 81% for a full block and 93% otherwise, and fails without that fix. That is still weaker than 0.1.0's 80% at 30,000 calls, by [choice](../decisions/pace.md) |
| The author's guide, in `tests/test_authoring.py` | It excuses only the budget. A report lists problems for each check separately, so those cannot hide another |

### Examined and found sound

Only the first row was tested. The others come from reading.

| Question | Why it holds |
|---|---|
| Do batches accept exactly the ZIP-215 set? | The library takes unreduced points, refuses unreduced scalars, and multiplies by the cofactor. It agreed with single checks on keys and nonces with all 64 pairs of torsion parts, and calls of up to 17,000 bytes. That was 79 batch sizes from 1 to 4,096, each also with one bad signature, with AVX-512 and on an emulated processor without it. NEON was not run |
| Does the pipeline equal serial execution? | It reads only the parent's headers, never replaces a loaded account, and charges nothing |
| Can a patch meet the wrong page? | A patch is always made against the base, is checked by its parent's checksum, and travels with the location. A top is never patched |
| Can a patched page's file be removed? | Live bytes are counted by location, and an old fork's pages are patched and written again |
| Can a client see a block that a crash loses? | The history is synced first and opening replays it. Snapshots over HTTP wait for the state's commit |
| Can a checkpoint race an import? | Checkpoints are written one at a time and in order, and each tree descends from the last |
| Can reported clocks move a stamp or hold a leader? | The median needs 2f + 1 clocks, and never goes below the time that the last final stamp proves |
| Can skipping leaders stop the chain? | It only ends timers early, and at most 8 times between final blocks |

## The third review

It read `engine/src/fold` and where the fold meets the ledger, the sweep, governance, the pool and the offline reference. It
also read the proofs, the feed and the ceremony. It found no wrong answer.

### Fixed: payments to many mid-sized accounts stalled a fold's blocks

A batch of 4,096 calls loads its headers before any call is weighed or the clock is read. In a fold, loading a header converts
its account, which may weigh 4 million units and hold 2 MB. So one payout to a bank's largest customers cost the leader far more
than a block, and the next leader would start the same work. Nothing expires and the pace learns nothing until a block
commits. Only the growing deadlines of failed views would end it. That consequence comes from reading, not from a network run.

A fold's batch now converts its accounts in the calls' order, and ends once they weigh 16 steps. Batches change no result.

| Design | 2,000 transfers between accounts of 2,000 holds | 18,000 between accounts of up to 2 holds |
|---|---|---|
| Before | 13.8 s | 0.55 to 0.81 s |
| Rounds of 256 accounts, weighed between rounds | 3.6 s | 0.88 to 0.90 s, beside 0.55 to 0.72 before |
| One pass that stops itself (chosen) | 3.0 s | 0.86 to 0.87 s, beside 0.77 to 0.81 before |

These time `Draft::propose` on two threads and a disk in memory, on a busy shared machine. The first column is one run with a
deadline of 1.5 s. The second gives two medians of nine runs, alternating with the old code, and all had the same ledger root.

Test: `engine/tests/engine/fold.rs`, `a_leader_that_is_out_of_time_converts_few_of_the_accounts_that_its_candidates_name`.

### Not fixed

Only the first was measured. The first and the fifth were [fixed later](../decisions/fold.md#the-leaders-deadline).

| Weakness | Bound or cure |
|---|---|
| Such a block can still pass its budget, as the 3.0 s show. The deadline covers neither the batch under way nor storing the converted accounts | It is bounded by the block weight and two batches. The pace then learns from it |
| Accounts that a call touches without naming them in `prepare` are converted one by one, with no look at the clock within a batch | Marrow's calls name theirs |
| Checking an unsigned demand can convert an account of 4 million units. A flood of them can fill one node's lane for governance | Send approvals to another node |
| Anybody can keep all 64 places for demands taken, and slow a payment's job to one step in 64 | Each demand converts an account for good, so they run out |
| The operators' call on a large account raises no demand, so its last approval waits for the cursor | Query the account first |
| While the operators have paused the sweep, a repair does not reach a large parked account | Resume |

### Examined and found sound

All come from reading.

| Question | Why it holds |
|---|---|
| Can a job's entries show early? | Converters only get added at the end, so an account that was large once stays large, and every read of it is refused |
| Do a job and a fold at once fail on the same accounts? | Both run the same checks after each step. A job finds a repeated key by counting what is stored |
| Can an old item stay behind the cursor? | The cursor moves only while no job is open. No header can be deleted, and no entry lacks one |
| Is an account parked or counted twice? | The cursor skips one that demand has parked, and a write moves the header and its entries together |
| Does a leader's late demand give followers another root? | A demand depends only on the state after the sweep, which no call changes for a large account |
| Can demands crowd out motions in a pool or a block? | They have their own 16 places in a pool, and at most 64 of a block's 2,048 messages |
| Does `export` show a job's entries? | It reads only the generation that the header names |
| Can a forged proof pass or panic? | The seal is checked first, nodes are found by their own tagged hashes, a missing node is an error, and prefixes are checked when decoded |
| Can the feed skip or repeat a call? | A cursor names a place in a final block, and a missing block ends the page or is refused |
| Can the assembler hold more than one seat? | There is one card for each name. Both its keys sign it, and its vote key's proof names its identity. It relies on every operator joining and comparing the chain id |

## The review of the tools

Another model read all of `cli`, `devnet` and `offline`. Each fix has a test under `crates/` that fails on 0.2.0, but for the first, which never ends there.

| Fault | Fix | Test |
|---|---|---|
| `load --until-finished` never ended without an upgrade | It fails after 100 blocks with none pending and no sweep | `cli/tests/devnet/load.rs` |
| A tester's pause failed `load`'s budget check | `--paused` gives the judge the event that `chaos` does. Inferring it from a node's silence was rejected: a real stall looks the same | The same |
| `verify` logged timeouts. Nothing polled its prefetched requests while it converted or replayed | Each request is a task | `offline/src/verify/tests.rs` |
| An export that met a damaged page left whole rows, which imported as a smaller ledger | It ends with a line that no import takes | `cli/tests/offline.rs` |
| `runtime build --out` overwrote a key | It overwrites only a module | The same |
| Three tables turned errors into exit codes, and some commands had none. So `proof get` gave 1 for a busy node | One table | The same |

`ceremony join` with neither `--genesis` nor `--chain-id` let the assembler choose the balances, and is now refused.
[rehearsal-time.md](../decisions/rehearsal-time.md) has the rehearsal's estimate.

| Left as it is | Why |
|---|---|
| Import only warns of an owner that is no usable key | The rows' format allows any 64 hex digits. The money is kept, and the result counts such accounts |
| `snapshot save` takes the node's word for the chain unless told | It says so, and `restore` checks against the home's own genesis |
| A motion is signed without a question when there is no terminal | Scripts rely on it |
| An export that is killed leaves whole rows | Only its exit code can tell |
| The judge's books repeat Marrow's rules, and import splits CSV itself | The books must be independent. The `csv` crate reads on after a stray quote |

## The review of the changes for 0.3.0

A model that had written none of them read the changes to `node`, `chain` and `server`, and another those to `engine` and `state`. Neither
found a wrong answer or a loss. All of this comes from reading.

| Fixed | How |
|---|---|
| One faulty validator could queue 32 MiB of signed but invalid transactions, which every leader checked before it proposed | A peer with over 64 in a batch is ignored for the view |
| A follower's relay obeyed the window meant for leaders | It relays its whole backlog |
| A leader could build a block that others refuse, if its clock said "out of time" and then "in time" | The first answer stands |

| Not fixed | Bound or cure |
|---|---|
| 64 colluding validators can each stay under that count | It needs a network of about 200 |
| An honest node is ignored for a view too, if it forwards over 64 calls that a leader one block behind finds too early or of no member | It sends them again in the next |

| Fixed in 0.4.0 | How |
|---|---|
| An honest node that held over 64 calls which new code found malformed was throttled, and those calls expired | A leader no longer checks a forwarded call's form. It takes room like any other, and fails in a block |
| A request for a chunk held one of four answering slots while it waited for a gap between blocks. Other answers waited about 1 s for each syncing peer, of the 5 s allowed | Chunks have four slots of their own |

## The review of the changed tests

A model that had written none of them compared each with its form in 0.2.0. None of the pace's five old limits passes under today's policy.
Each of those tests holds every block under the budget, which the first did only for one.

| Changed | Judgement | Now |
|---|---|---|
| Consensus tests call `Network::discard` | As strict. Three of the twelve damaged bytes need the cure | Unchanged |
| The simulation runs the node's cure | The rule for excusing a stall is the same. Seeds 10000 to 10599 had no failure and 12 excused stalls. The cure ran in one of those, long after the stall began | Unchanged |
| A fold's ceiling in `counters` | Weaker in part: it no longer saw the last block's headers, or a retry of parked accounts | The old count of accounts applies too |
| `load --paused` | It excuses only the named node's time on the named blocks, as `chaos` does. Naming every node also excuses a block that none timed | Unchanged |
| The books follow `batch`, and each release's data shares one test | Stricter: a batch was unchecked, and the count of writes is exact | Unchanged |
| Pace: 10 steps, from 12 | Policy: the margin comes out of the sweep. It takes 10 | Every block's time is checked |
| Pace: calls beside awaited steps | Policy: their share is 45%. It takes 23,961 | 23,400, from 22,500 |
| Pace: a full block at half speed | A real loss of headroom, 89.7% of the budget, from the policy on floors. But the exception covered every first block | 90%, and only for awaited steps |
| Pace: the block after empty ones | Policy: it assumes a slow machine. It takes 16,441 calls | 16,200, from 13,500 |
| Pace: growth after a restart | Policy: the second block is already at 71% of the budget. It grows 2.58 times | Unchanged |

## The review of the changes for 0.4.0

A model that had written none of them read the changes to `consensus`, `node`, `engine`, `server`, `load` and `verify` up to afea37b. It found no wrong answer, loss or stall.

| Fixed | Test |
|---|---|
| [A late pace report was outvoted by older ones](../decisions/pace.md#validators-that-do-not-report), so a validator that slowed down passed the budget for longer than under 0.3.0 | `node/src/pace/tests/silence.rs` |

These come from reading, and were not reproduced.

| Not fixed | Bound or cure |
|---|---|
| A call that new code no longer knows still expires if a follower accepted it. A follower relays through the API, which checks the form | It never runs, and holds up nothing |
| A follower's relay starts again at any transaction that is refused with 429, as one near its expiry can be. Until that expires, a try gets only the next request's worth through. It was so in 0.3.0 | Send heavy traffic to validators |
| A silent validator is given a part of the steps that its peers ran. Under a ceiling they stop early, so the sweep can lose a fifth although all have time | 32 blocks |
| If no honest report is fresh, f liars make the median, and so the stand-ins. They can then empty a block | Until honest reports come |

| Changed test or judge | Judgement |
|---|---|
| The simulation's excuse for a stall | Stricter: it has one more condition |
| What was held back is sent again (`pool/queue/tests/`) | As strict, but only together with `a_transaction_that_has_rested_runs_in_the_next_block`. The going back has moved to `gossip`, and with it removed only that test fails |
| The node tests' cluster can lose a forwarded transaction | Unchanged for the tests that name none |
| The chunk lane, the founding and the pace | Only new tests. No limit changed |
| The judge's foreign traffic, and its coverage | Stricter: a run that passed must now fail. A gap goes unreported only if a wrong answer has failed the run already |
| The offline fixture's block time | Still 60 s for every older test |
| `verify` without a chain id | Stricter: a refusal, where there was a caveat |
| The outside checker | Stricter. It stops resending an expired payment, which the judge still reports as one that never ran |

### 0.3.0 beside 0.4.0

Four local validators were founded with 0.3.0, on 200,000 accounts with 2 s blocks, under `load` at 400 transfers a second. One at a time they changed to 0.4.0, two of them
back and forth, while the chain migrated to v2 and folded to v3. Four times one lost its state and history, and fetched them from three of the other version: twice in each
direction, and three times inside a migration. Each version read a snapshot that the other had saved, and `verify` of both passed.

| Run | Final writes | Checked reads | Lost or wrong | Blocks over the budget of 666 ms |
|---|---|---|---|---|
| eb1f60e, beside compilers and the simulation, at a load average of 50 to 70 on 16 cores | 113,345 | 34,007 | 0 | **4**, up to 788 ms, so `load` failed. Two were on each version |
| afea37b, with a follower of each version, as the machine grew quiet | 110,039 | 33,015 | 0 | 0. The slowest took 322 ms |

No founding by mixed versions was run. Seeds 40000 to 40599 and 41000 to 41999 of the simulation had no failure, and 3 excused stalls.
