# Decisions

Every decision, roughly in order of time. A later one can replace an earlier one, and [the first page](../README.md) lists those that explain today's design.

| File | Decision |
|---|---|
| [lazy-or-scheduled.md](lazy-or-scheduled.md) | Convert items both on access and by a sweep |
| [fold.md](fold.md) | Convert a small account at once, and a large one by a job that only its own requests wait for |
| [correction.md](correction.md) | Correct a wrong conversion by operators' calls that are computed from the ledger of H-1 |
| [protocol-versions.md](protocol-versions.md) | Keep the version of the node's rules in a record of its own, and change it by a motion |
| [pace.md](pace.md) | Every validator sweeps ahead and reports its times, and the leader chooses the steps from those. The next entry replaced this controller |
| [staged-pace.md](staged-pace.md) | Stage the sweep in idle time, and follow the slowest validator within a bound |
| [producer.md](producer.md) | Decide all work on blocks in one state machine without I/O |
| [metering.md](metering.md) | Inject our own gas and stack counters, and leave wasmtime only to compile and run |
| [instance-reset.md](instance-reset.md) | Make an instance fresh by restoring only the memory that a call wrote |
| [call-totals.md](call-totals.md) | Check in the host that each call's own writes keep the totals |
| [authoring.md](authoring.md) | Embed the SDK in the program, and copy it into an author's project |
| [execution-speed.md](execution-speed.md) | Check signatures in wide batches, keep calls serial, and prepare the next ones meanwhile. The next entry made calls parallel |
| [parallel-calls.md](parallel-calls.md) | Run calls ahead of their turn on all cores, and keep a result only if what it read still holds |
| [fold-calls.md](fold-calls.md) | Note once which old accounts have no entries, and run calls without allocating for each |
| [payment-path.md](payment-path.md) | Top a block up while it is built, propose it early, and check each signature once |
| [state-root-and-store.md](state-root-and-store.md) | A binary Merkle trie with fat leaves, in our own append-only files |
| [store-speed.md](store-speed.md) | Speed up the store without changing its roots or files |
| [patches.md](patches.md) | Keep a page's small changes in its parent's record, and keep the device busy when the state outgrows memory |
| [deltas.md](deltas.md) | Keep branches indexed in memory, and write only their changed children |
| [staging.md](staging.md) | Convert ahead of the cursor in idle time, let blocks adopt the pages, and keep swept bulk under patches |
| [state-sync.md](state-sync.md) | Keep history in checksummed logs, and move state as subtrees that are checked one by one |
| [consensus-library.md](consensus-library.md) | Use commonware's Simplex, and execute a block before the vote that finalizes it |
| [coming-back.md](coming-back.md) | A restarted validator asks its peers before it trusts its own vote record |
| [who-may-clear-a-muster.md](who-may-clear-a-muster.md) | Only more than f original homes let the validators resume |
| [a-recovery-is-a-proposal.md](a-recovery-is-a-proposal.md) | A recovery is a proposal until its term seals a block |
| [no-block-is-erased.md](no-block-is-erased.md) | Only pruning and a restore remove a block |
| [recovery-time.md](recovery-time.md) | A returning node times a replay against a state sync, and takes the faster |
| [going-back.md](going-back.md) | A node remembers the highest block that it held, and a new chain gets a new id |
| [terms.md](terms.md) | Run consensus anew for each set of validators, and for each recovery |
| [chain-of-trust.md](chain-of-trust.md) | Prove each next set of validators by a seal and a Merkle proof |
| [clocks.md](clocks.md) | Stamp a block with a time that a quorum's clocks have reached |
| [thousand-validators.md](thousand-validators.md) | Send certificates to a few peers, skip dead leaders at once, and repeat less as the network grows |
| [pool-and-forwarding.md](pool-and-forwarding.md) | Forward transactions to leaders, and refuse an overload as it arrives |
| [block-first.md](block-first.md) | Serving, checking and replaying wait for their turn, so that a block has both cores |
| [http-api.md](http-api.md) | A node that is behind refuses, and each kind of request has room of its own |
| [proofs-and-feed.md](proofs-and-feed.md) | Prove a read by running the query on proven pages, and give the feed a cursor that holds on every node |
| [paying-once.md](paying-once.md) | A client signs afresh only when the old bytes can never run |
| [signs-without-terminal.md](signs-without-terminal.md) | Without a terminal, naming the key is the consent |
| [operating.md](operating.md) | Found a network from signed cards, and count each address's requests by the second |
| [health.md](health.md) | The server makes one list of notices for every surface, and nothing waits for the log |
| [offline-reference.md](offline-reference.md) | The reference converts the state of H-1 in one pass, and replays the calls up to F |
| [rehearsal-time.md](rehearsal-time.md) | A rehearsal gives a range, whose upper end is the pace policy's answer to doubled costs |
| [offline-tools.md](offline-tools.md) | Rehearse on the node's own block production, and convert offline in runs |
| [false-passes.md](false-passes.md) | Fail, and do not only warn, on five kinds of mistake that the tools had passed |
| [tool-times.md](tool-times.md) | Pass rows between the offline tools' threads in packed buffers |
| [checking-answers.md](checking-answers.md) | Record every answer, and judge it afterwards against a second implementation |
| [steady-clocks.md](steady-clocks.md) | Steady clocks |
| [client-checkpoints.md](client-checkpoints.md) | Clients carry a sealed header in an HTTP header |
| [detection-by-seals.md](detection-by-seals.md) | Anybody who holds a seal can stop a fork from being served |
| [node-parts-and-lifecycle.md](node-parts-and-lifecycle.md) | The node's state gets owners |
| [one-comparison-of-histories.md](one-comparison-of-histories.md) | One function compares histories |
| [schemas-and-expectations.md](schemas-and-expectations.md) | Modules carry a schema and their author's expectations |
| [signer.md](signer.md) | The right to sign rests on a mark in memory |
| [two-urls.md](two-urls.md) | With two URLs both nodes decide, and the feed needs witnesses |
| [what-a-draft-can-prove.md](what-a-draft-can-prove.md) | A draft says "none lost" only if that holds against f liars |
| [checks-know-a-networks-rules.md](checks-know-a-networks-rules.md) | One comparison for every network's records, calls and queries |
| [where-marks-are-kept.md](where-marks-are-kept.md) | Where marks are kept, and how operators handle them |
| [one-simulator.md](one-simulator.md) | One simulator, and seeded disasters on whole nodes |
| [ci-in-lanes.md](ci-in-lanes.md) | CI in lanes |
| [limits-and-expected-failures.md](limits-and-expected-failures.md) | Which expected failures are limits |
| [last-gaps-in-marks.md](last-gaps-in-marks.md) | Three gaps that marks left open |
| [pool-rules.md](pool-rules.md) | The pool in six rules |
| [damaged-staged-files.md](damaged-staged-files.md) | Damaged staged files, and heavy blocks without a stager |
| [one-timekeeper.md](one-timekeeper.md) | One set of rules for the budget and for returns |
| [a-way-back.md](a-way-back.md) | A way back from an upgrade |
| [pace-for-those-present.md](pace-for-those-present.md) | The pace follows the validators that are present |
| [fold-item-cost.md](fold-item-cost.md) | Fold accounts in runs, and read their pages once |
| [fold-unnoticed.md](fold-unnoticed.md) | Start a fold with its giants, and take its census before H |
| [item-cost.md](item-cost.md) | The cost of an item |
| [member-keys.md](member-keys.md) | Members that outlive their keys |
| [privacy.md](privacy.md) | Privacy between members |
| [real-migrations.md](real-migrations.md) | Which of 34 real migrations fit |
| [scheduled-calls.md](scheduled-calls.md) | Scheduled calls, and a changeover made of calls |
| [capacity.md](capacity.md) | Twice the payments |
| [changing-the-block-time.md](changing-the-block-time.md) | The block time changes by a motion, and a transaction can outlive 100 blocks |
| [fewer-syncs.md](fewer-syncs.md) | A block makes about a dozen syncs, and waits for three |
| [postings.md](postings.md) | Postings ride with the receipts, and the sweep makes none |
| [statements.md](statements.md) | The index of statements is a seed plus postings, in fjall |
| [short-blocks.md](short-blocks.md) | The sweep between short blocks |
| [keeping-history.md](keeping-history.md) | Packing the history, and archiving it |
| [sync-in-place.md](sync-in-place.md) | A state sync that works in place, over several connections |
| [registers.md](registers.md) | Indexes, sums and pots in the host |
| [tools-that-stream.md](tools-that-stream.md) | Offline tools that need little disk |
| [pinned-formats.md](pinned-formats.md) | Every format of 0.8.0, and the test that pins it |
| [a-manual-for-strangers.md](a-manual-for-strangers.md) | A manual for strangers |
| [dashboard.md](dashboard.md) | One page for upgrade day |
| [ordinary-setups.md](ordinary-setups.md) | Slow links, new disks, real buckets and expiring certificates |
| [steady-tests.md](steady-tests.md) | Reserving a devnet's ports, and making overload in tests certain |
| [full-trial-and-shadow-run.md](full-trial-and-shadow-run.md) | The full trial and the shadow run |
| [what-0-7-0-keeps-of-0-6-0.md](what-0-7-0-keeps-of-0-6-0.md) | Which code for peers of 0.6.0 had to stay |
| [real-custody-in-the-simulator.md](real-custody-in-the-simulator.md) | The simulator runs the real custody of marks |
| [what-no-node-can-tell.md](what-no-node-can-tell.md) | Forks and waits that no rule can tell from their harmless twins |
| [nothing-unchecked-goes-live.md](nothing-unchecked-goes-live.md) | A validator is ready only after a complete trial, and a motion names the module that it replaces |
| [owners-in-the-state.md](owners-in-the-state.md) | Check a conversion's owner as its money is checked, and list a declared change in the state |
| [reads-need-agreement.md](reads-need-agreement.md) | Take a read, a height or a checkpoint only from as many nodes as an outcome |
| [protocol-raises-itself.md](protocol-raises-itself.md) | Have a leader schedule the newest protocol once every validator has it |
| [one-identity.md](one-identity.md) | Give a payment one identity, whatever its start |
| [paying-a-file.md](paying-a-file.md) | The pool holds an envelope's calls one by one, and a file's first envelope ties its payment id to the whole file |
| [envelopes-and-payment-ids.md](envelopes-and-payment-ids.md) | The formats of envelopes and payment ids, how they meet other features, and what they cost |
| [evidence-of-forks.md](evidence-of-forks.md) | Count earlier seals, tie marks to their files, and have followers ask a fresh quorum |
| [time-travels-with-the-mark.md](time-travels-with-the-mark.md) | Have the witness keep the time through an outage |
| [one-archive.md](one-archive.md) | Keep one archive: every block, and ordinary snapshots |
| [unproven-blocks.md](unproven-blocks.md) | Keep blocks that only former validators' seals support outside the archive |
| [rereading-staged-bytes.md](rereading-staged-bytes.md) | Read staged bytes again before a checkpoint saves them |
| [list-of-writes.md](list-of-writes.md) | List writes in the state during a correction, so that it needs no hold |
| [nothing-guessed-at-a-founding.md](nothing-guessed-at-a-founding.md) | Have users name a file's escapes, and let a genesis start held |
| [tiles.md](tiles.md) | Keep the headers as the trie's own leaves of 4 KiB, and change them in place |
| [memory.md](memory.md) | The page cache holds the ledger, and tiles get only what an upgrade would leave over |
| [calls-on-real-machines.md](calls-on-real-machines.md) | Look payment ids up together, and why two cores have no idle one to give a block |
| [one-pass.md](one-pass.md) | Give each call its turn at each account, in place of guessing and settling |
| [no-forecasts.md](no-forecasts.md) | Give blocks fixed limits, and move the cursor by what validators report as staged |
| [honest-weight.md](honest-weight.md) | One honest weight, and a capacity that operators choose |
| [reservations.md](reservations.md) | Make a 202 a reservation in a block of known weight |
| [convert-once.md](convert-once.md) | End a chunk at a key, adopt it in one splice, and build registers whole |
| [notice.md](notice.md) | Size the notice for the slowest validator, and spare that one the shadow run |
| [saved-staging.md](saved-staging.md) | Convert from the upload on, keep that work level, and save it |
| [staging-beyond-the-cache.md](staging-beyond-the-cache.md) | Cache and level only the staged work that the next chunks take |
| [reading-ahead-in-a-fold.md](reading-ahead-in-a-fold.md) | Keep a fold's payments off the disk inside their block |
| [cheap-trial.md](cheap-trial.md) | Convert in runs in the trial, and check the stored bytes |
| [own-ledger.md](own-ledger.md) | Start a chain on one's own rules, and check each imported record by exporting it again |
| [access-log.md](access-log.md) | Log one line for each client, route and second, in three files with bounds of their own |
| [fewer-things-to-learn.md](fewer-things-to-learn.md) | Group the help by reader, issue certificates, name a slow witness, and give three words one meaning each |
| [one-command-for-an-upgrade.md](one-command-for-an-upgrade.md) | Carry out the runbook from a folder of steps that are safe to repeat |
| [simpler-code.md](simpler-code.md) | Name state by what it is, keep the limits on callers in one module, and keep the guards for old protocols |
| [cost-of-the-door.md](cost-of-the-door.md) | What a call costs before its block |
| [comparing-in-batches.md](comparing-in-batches.md) | Compare records in batches, on a module that counts only a bound of its gas |
| [one-read.md](one-read.md) | The reference follows the sweep, and recounts only what calls have changed |
| [bound-on-rewritten-bytes.md](bound-on-rewritten-bytes.md) | How much one block may rewrite |
| [every-call-is-compared.md](every-call-is-compared.md) | A ready validator has compared every call |
| [keeping-payment-records.md](keeping-payment-records.md) | For how long a payment id's record is kept |
| [room-and-leases.md](room-and-leases.md) | What room a migration needs, and who gives way |
| [weight-beyond-the-cache.md](weight-beyond-the-cache.md) | What a call weighs on a ledger beyond the page cache |
| [what-an-export-lacks.md](what-an-export-lacks.md) | What an export lacks |
| [export-in-one-pass.md](export-in-one-pass.md) | An export prints the rows that it checks |
| [what-is-left-in-a-block.md](what-is-left-in-a-block.md) | What is left in a block |
| [declining-shards.md](declining-shards.md) | A validator declines the shards that it does not need |
| [work-ahead.md](work-ahead.md) | Moving a block's work into the idle part of its slot |
| [sealed-signatures.md](sealed-signatures.md) | Who may leave a block's signatures to its seal |
| [heap-of-many-threads.md](heap-of-many-threads.md) | The heap of a node with many threads |
| [threads-on-their-own-cores.md](threads-on-their-own-cores.md) | Whether a pool's threads keep to different cores |
| [amended-headers.md](amended-headers.md) | A payment in a fold amends the header, and the sweep moves the entries |
| [cheap-shadow.md](cheap-shadow.md) | The shadow run repeats a block on what that block has read |
| [levelling.md](levelling.md) | Making levelling cheap |
| [pace-of-saved-work.md](pace-of-saved-work.md) | A block carries what every validator has saved |
| [before-the-first-block.md](before-the-first-block.md) | What a validator does between its start and its first block |
