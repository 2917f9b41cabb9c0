# Bugs

Each file says who found the bug, how it showed, its cause, the fix, its test and its cost. [The known issues](../../docs/known-issues.md) list those that are open.

## Budget

| File | Bug |
|---|---|
| [budget-in-simulation.md](budget/budget-in-simulation.md) | Seeds of the simulation passed the budget |
| [burst-of-holds.md](budget/burst-of-holds.md) | A burst of holds passed the budget |
| [cleaner-falls-behind.md](budget/cleaner-falls-behind.md) | Under holds with memos, the state took 1.8 times its live size |
| [damaged-base.md](budget/damaged-base.md) | Damage to a file that only the stager's base uses shows late (the test was wrong) |
| [dear-step.md](budget/dear-step.md) | One very dear step passes the budget if it is not staged |
| [escaped-memos-overrun-every-validator.md](budget/escaped-memos-overrun-every-validator.md) | 600 dear calls overran validators |
| [expiring-holds-shut-out-payments.md](budget/expiring-holds-shut-out-payments.md) | Expiring holds left room for only 500 payments |
| [failing-stager.md](budget/failing-stager.md) | A validator whose stager failed passed its budget |
| [fold-leaves-payments-a-third-of-the-room.md](budget/fold-leaves-payments-a-third-of-the-room.md) | A fold of Marrow's own data left payments a third of the room |
| [half-speed-in-fold.md](budget/half-speed-in-fold.md) | A validator at half speed overran block H |
| [index-overrun.md](budget/index-overrun.md) | A block passed the budget while an index was built |
| [k134-long-lived-outcomes-weigh-nothing.md](budget/k134-long-lived-outcomes-weigh-nothing.md) | A long-lived call's outcome weighed nothing |
| [k145-swept-passes-the-ceiling.md](budget/k145-swept-passes-the-ceiling.md) | `swept` rose by more than the ceiling (no bug) |
| [k150-several-steps-that-cannot-be-staged.md](budget/k150-several-steps-that-cannot-be-staged.md) | A leader took more steps that cannot be staged than a returning validator could run |
| [large-ledger-cannot-carry-its-traffic.md](budget/large-ledger-cannot-carry-its-traffic.md) | Beyond 4 GiB, `marrow-v4` carried 38% of the standard traffic, and its rehearsal passed |
| [late-commits-after-a-restart.md](budget/late-commits-after-a-restart.md) | A restarted validator can commit nothing for 5 s, while it votes |
| [lightened-step.md](budget/lightened-step.md) | A step that counts as staged can convert in its block (open) |
| [long-absence.md](budget/long-absence.md) | A validator that was away for over 32 blocks replayed them over its budget |
| [long-lived-ids-slow-every-later-block.md](budget/long-lived-ids-slow-every-later-block.md) | Long-lived ids slowed every later block (K135) |
| [lost-staging.md](budget/lost-staging.md) | A validator that lacks staged work passes the budget (open; a restart no longer loses it) |
| [lying-leader.md](budget/lying-leader.md) | A lying leader forced overruns in its turns (open in part) |
| [many-return.md](budget/many-return.md) | Validators exceed the budget while hundreds of others reconnect |
| [merge-under-a-low-ceiling.md](budget/merge-under-a-low-ceiling.md) | Under a low ceiling, the merge of a new index was not staged |
| [needless-wait-for-staging.md](budget/needless-wait-for-staging.md) | A returning validator waited for staging in a block that it could have swept |
| [new-holds-starve-the-sweep.md](budget/new-holds-starve-the-sweep.md) | New holds keep a migration with a low ceiling from ending |
| [newcomer-in-a-migration.md](budget/newcomer-in-a-migration.md) | A slow newcomer waits for staging before it has a seat |
| [own-commit-spoils-staging.md](budget/own-commit-spoils-staging.md) | A node's own commit can cost it all that it has staged |
| [pace-under-churn.md](budget/pace-under-churn.md) | Constant restarts slow the sweep and payments more than they should |
| [payday-backlog.md](budget/payday-backlog.md) | A backlog never drains beside a slow validator (open) |
| [replay-after-sample.md](budget/replay-after-sample.md) | A returning validator passes its budget in a replayed block (open) |
| [replay-overruns-after-absence.md](budget/replay-overruns-after-absence.md) | Full blocks had too little margin on any machine (fixed for fast ones) |
| [retry-behind-jobs.md](budget/retry-behind-jobs.md) | After a repair, large accounts kept a fold from being staged |
| [seeds-of-the-new-pace.md](budget/seeds-of-the-new-pace.md) | What new seeds found in the new pace |
| [serves-while-it-stages-a-final-block.md](budget/serves-while-it-stages-a-final-block.md) | A node whose disk stalled answered clients while it staged a final block |
| [short-pause-in-fold.md](budget/short-pause-in-fold.md) | A short pause in a migration made later blocks overrun |
| [short-replay-is-never-skipped.md](budget/short-replay-is-never-skipped.md) | With short blocks, a restored validator can miss its deadline |
| [silent-validator-holds-sweep-unnamed.md](budget/silent-validator-holds-sweep-unnamed.md) | A dead validator held a staged sweep for ten blocks, and the status said that nobody did |
| [slow-replay.md](budget/slow-replay.md) | A slow validator passes its budget in full blocks that it missed |
| [slower-validator-overruns.md](budget/slower-validator-overruns.md) | A much slower validator overruns, and refuses clients in a migration (open) |
| [step-that-cannot-be-staged.md](budget/step-that-cannot-be-staged.md) | A very expensive step that could not be staged passed the budget |
| [unstaged-replay-overruns.md](budget/unstaged-replay-overruns.md) | A validator that returned converted a whole chunk inside one replayed block |
| [waits-that-nothing-counted.md](budget/waits-that-nothing-counted.md) | Two waits were counted nowhere, and replays left the gauge |
| [wrong-limiter.md](budget/wrong-limiter.md) | The status named the wrong limit on the pace, or none |

## Checks

| File | Bug |
|---|---|
| [a-scheduled-call-that-stays-due.md](checks/a-scheduled-call-that-stays-due.md) | A scheduled call that forgot its date was repeated without end |
| [absent-field-gained-a-value.md](checks/absent-field-gained-a-value.md) | An optional field gained a value, and passed every check |
| [any-treasury.md](checks/any-treasury.md) | Any member could own the treasury of `marrow-jobs` (K86) |
| [archive-check-misses-first-files.md](checks/archive-check-misses-first-files.md) | `archive check` passed without the oldest files |
| [audit-counted-by-marrows-buckets.md](checks/audit-counted-by-marrows-buckets.md) | The audit passed destroyed money, and failed a sound upgrade |
| [build-hash-follows-cargo-config.md](checks/build-hash-follows-cargo-config.md) | `runtime build` gave another hash under a folder with a Cargo profile |
| [calibrate-assumes-its-budget.md](checks/calibrate-assumes-its-budget.md) | `calibrate` assumed a budget of two seconds |
| [chaos-misses-last-step.md](checks/chaos-misses-last-step.md) | `chaos` could miss the last step on any machine |
| [chaos-passes-missed-aim.md](checks/chaos-passes-missed-aim.md) | `chaos` passed a run whose faults missed their aim |
| [chaos-return-beside-other-tests.md](checks/chaos-return-beside-other-tests.md) | A chaos test failed once, since a node was back after 7.9 s of its 6.7 |
| [declared-refusal-lapses-upgrade.md](checks/declared-refusal-lapses-upgrade.md) | One failing call made `marrow-v4` lapse |
| [diff-passes-damaged-state.md](checks/diff-passes-damaged-state.md) | `snapshot diff` passed a folder with a damaged record |
| [digest-stores-password.md](checks/digest-stores-password.md) | A URL's password reached digests and messages |
| [erased-field-passes.md](checks/erased-field-passes.md) | An upgrade that erased a stored field, or removed a call, passed every check |
| [examples-hid-a-trap-in-the-cells.md](checks/examples-hid-a-trap-in-the-cells.md) | Examples hid a trap in the cells |
| [fixed-sum-stays-wrong.md](checks/fixed-sum-stays-wrong.md) | A mended sum was enacted and ignored |
| [fold-memory-near-its-limit.md](checks/fold-memory-near-its-limit.md) | A large account's fold took nearly all the memory that its test allows |
| [fold-rows-paired-by-hold.md](checks/fold-rows-paired-by-hold.md) | A sound fold failed unless its entries' id was called `hold` |
| [judge-passes-failed-run.md](checks/judge-passes-failed-run.md) | `load --judge` passed the record of a run that had failed |
| [judge-passes-thinned-record.md](checks/judge-passes-thinned-record.md) | `load --judge` passed a record from which lines had been removed |
| [judges-excuse-overruns.md](checks/judges-excuse-overruns.md) | `load` and `chaos` passed runs that broke the budget or shut payments out |
| [k100-correction-reads-account-whole.md](checks/k100-correction-reads-account-whole.md) | Comparing two folds held an account in memory (K100) |
| [k105-planted-mistakes-pass.md](checks/k105-planted-mistakes-pass.md) | Planted mistakes passed every check (K105, K109) |
| [k106-three-features-pass.md](checks/k106-three-features-pass.md) | A call that failed only with three features at once passed (K106) |
| [k107-member-starves-the-shadow-run.md](checks/k107-member-starves-the-shadow-run.md) | One member made the shadow run skip blocks (K107) |
| [k108-trial-of-large-accounts.md](checks/k108-trial-of-large-accounts.md) | The trial checked no invariant of a large account (K108) |
| [k110-verify-believes-one-node.md](checks/k110-verify-believes-one-node.md) | `verify` took one node's word that it was up to date (K110) |
| [k111-migrate-checks-only-money.md](checks/k111-migrate-checks-only-money.md) | `migrate` passed a conversion that changes every owner (K111) |
| [k112-return-ignores-traps.md](checks/k112-return-ignores-traps.md) | `rehearse --provisional` ignored traps during the return (K112) |
| [k113-examples-have-no-pots.md](checks/k113-examples-have-no-pots.md) | A call that takes from a pot could have no example (K113, K114) |
| [k115-next-layout-in-block-f.md](checks/k115-next-layout-in-block-f.md) | `verify` failed a chain whose next layout was uploaded in block F (K115) |
| [k116-schedule-signs-members-calls.md](checks/k116-schedule-signs-members-calls.md) | The checks failed a module that drops a schedule (K116) |
| [k157-load-and-a-modules-own-rules.md](checks/k157-load-and-a-modules-own-rules.md) | `load` failed a module's own refusals, and passed any levy (K157) |
| [k158-load-guesses.md](checks/k158-load-guesses.md) | `load` called a parked payment lost, and passed a member's early rejection (K158) |
| [k160-ten-blocks-sweep-nothing.md](checks/k160-ten-blocks-sweep-nothing.md) | Ten blocks swept nothing in a flood (K160) |
| [k162-devnet-upgrade-lapses.md](checks/k162-devnet-upgrade-lapses.md) | `devnet upgrade` succeeded, and its upgrade then lapsed on a busy machine (K162) |
| [k165-unpinned-paths.md](checks/k165-unpinned-paths.md) | The pinned chains missed most places where protocols differ (K165) |
| [k98-job-never-ends.md](checks/k98-job-never-ends.md) | Nothing checked that a long job ends (K98) |
| [k99-seen-once.md](checks/k99-seen-once.md) | Four faults of upgrades that were seen once (K99, K104, K117, K118) |
| [known35-native-stack.md](checks/known35-native-stack.md) | Nothing proved that a module's calls fit the native stack |
| [large-fold-half-compared.md](checks/large-fold-half-compared.md) | The trial passed a fold that dropped an entry of a large account, or changed its header (L53) |
| [load-and-gifts.md](checks/load-and-gifts.md) | `load` took a conversion's gifts for wrong balances |
| [load-behind-misses-parked.md](checks/load-behind-misses-parked.md) | `load` fell behind a migration with many parked items, and called waiting payments lost |
| [load-blames-cancelled-roster.md](checks/load-blames-cancelled-roster.md) | `load` called an upgrade unauthorized after another change was cancelled |
| [load-blames-correction.md](checks/load-blames-correction.md) | `load` blamed the nodes for what a correction did |
| [load-blames-leading-zeros.md](checks/load-blames-leading-zeros.md) | `load` failed a right chain over the amount "007" |
| [load-blames-removed-member.md](checks/load-blames-removed-member.md) | `load` blamed the nodes when the operators removed a member |
| [load-calls-unswept-parked-lost.md](checks/load-calls-unswept-parked-lost.md) | `load` called a transaction lost that waited for an unswept, failing item |
| [load-cannot-read-original-currency.md](checks/load-cannot-read-original-currency.md) | `load` failed a sound chain if a call tried to add or issue the original currency |
| [load-excuses-loss-after-repair.md](checks/load-excuses-loss-after-repair.md) | `load` passed lost payments of any account that had ever had a parked item |
| [load-fails-after-lifted-hold.md](checks/load-fails-after-lifted-hold.md) | `load` blamed a healthy chain after a long hold was lifted |
| [load-ignores-error-text.md](checks/load-ignores-error-text.md) | `load` passed a chain that changed an error's text |
| [load-lacks-genesis-currencies.md](checks/load-lacks-genesis-currencies.md) | `load` called payments wrong if their currency came with the genesis |
| [load-mixes-migrations.md](checks/load-mixes-migrations.md) | `load` reported one migration's heights beside another's items |
| [load-passes-cut-script.md](checks/load-passes-cut-script.md) | `load` passed a script that `--duration` had cut short |
| [load-passes-dead-nodes.md](checks/load-passes-dead-nodes.md) | `load` passed though three of its four URLs were dead |
| [load-passes-on-less-than-asked.md](checks/load-passes-on-less-than-asked.md) | `load` passed runs that covered much less than was asked |
| [load-passes-skipping-node.md](checks/load-passes-skipping-node.md) | No fault: `load` was said to pass a node that skipped blocks or never caught up |
| [load-passes-unlinked-last-block.md](checks/load-passes-unlinked-last-block.md) | `load` passed a node that showed only a made-up block past the run's end |
| [merged-records-pass-stuck-node.md](checks/merged-records-pass-stuck-node.md) | `load --judge` passed two records, though one of them failed alone |
| [moved-field-lost-its-invariant.md](checks/moved-field-lost-its-invariant.md) | A moved field lost its invariant |
| [named-node-on-rival-history-passes.md](checks/named-node-on-rival-history-passes.md) | A recovery and a successor passed, though a named node was on another history |
| [new-register-read-as-empty.md](checks/new-register-read-as-empty.md) | `migrate` read a new register as empty |
| [new-registers-never-compared.md](checks/new-registers-never-compared.md) | Nothing compared a call or a query that reads a new register |
| [random-load-trips-the-drill.md](checks/random-load-trips-the-drill.md) | A drill's test failed when its random load found the planted bug |
| [rebuilt-schedule.md](checks/rebuilt-schedule.md) | A schedule that was built anew passed when wrong, and failed when sound |
| [rehearsal-in-a-fold-with-shorter-blocks.md](checks/rehearsal-in-a-fold-with-shorter-blocks.md) | A rehearsal in the middle of a fold fails with shorter blocks |
| [rehearsal-waited-for-a-quorum.md](checks/rehearsal-waited-for-a-quorum.md) | A rehearsal on a chain's snapshot swept at a fraction of the pace |
| [rehearse-counts-non-members.md](checks/rehearse-counts-non-members.md) | `rehearse` failed a right module if an account's owner was no member |
| [rehearse-fails-after-key-rotation.md](checks/rehearse-fails-after-key-rotation.md) | `rehearse` failed after a member had rotated its key |
| [rehearse-genesis-runs-protocol-1.md](checks/rehearse-genesis-runs-protocol-1.md) | On a genesis folder, `rehearse` admitted code by the rules of protocol 1 |
| [rehearse-ignores-error-text.md](checks/rehearse-ignores-error-text.md) | `rehearse` passed a module that changes an error's text |
| [rehearse-misses-mint-after-sample.md](checks/rehearse-misses-mint-after-sample.md) | `rehearse` passed a module that it had just seen try to create money |
| [rehearse-on-archive-compares-new-with-new.md](checks/rehearse-on-archive-compares-new-with-new.md) | On a snapshot of H-1, `rehearse` took the pending module for the old code |
| [rehearse-passes-miscounting-repair.md](checks/rehearse-passes-miscounting-repair.md) | In a fold, `rehearse` failed the right repair and then passed a wrong one |
| [rehearse-passes-wrong-additions.md](checks/rehearse-passes-wrong-additions.md) | `rehearse` passed wrong data that only the new code has |
| [rehearse-recorded-empty-first-block.md](checks/rehearse-recorded-empty-first-block.md) | `rehearse --recorded` compared no call if the first block was empty |
| [rehearse-reports-false-damage.md](checks/rehearse-reports-false-damage.md) | `rehearse` reported damage on an intact small ledger |
| [rehearse-skips-held-calls.md](checks/rehearse-skips-held-calls.md) | `rehearse` compared no held call |
| [rehearse-skips-large-accounts.md](checks/rehearse-skips-large-accounts.md) | `rehearse` passed without comparing the calls on a fold's large accounts |
| [scheduled-calls-not-compared.md](checks/scheduled-calls-not-compared.md) | A rehearsal ran scheduled calls, and compared none |
| [scratch-page-made-for-each-call.md](checks/scratch-page-made-for-each-call.md) | `verify` made a page again for each scheduled call |
| [seeds-that-did-not-replay.md](checks/seeds-that-did-not-replay.md) | A seed could take one of several courses |
| [shadow-run-left-kinds-out.md](checks/shadow-run-left-kinds-out.md) | The shadow run could leave out a whole kind of call |
| [shadow-run-skipped-blocks.md](checks/shadow-run-skipped-blocks.md) | Validators skipped most blocks of the shadow run, and a wrong rule went live with "Go" (L52) |
| [soak-ends-early.md](checks/soak-ends-early.md) | `chaos --soak` passed a migration far shorter than asked |
| [status-passes-gutted-archive.md](checks/status-passes-gutted-archive.md) | `snapshot status` passed an archive that had lost its blocks |
| [ten-thousand-seeds.md](checks/ten-thousand-seeds.md) | Eight of 10,000 new seeds fail (open) |
| [tests-miss-the-notice.md](checks/tests-miss-the-notice.md) | Tests on real nodes hung if validators took over 8 s to compile |
| [tests-that-assumed-a-fast-follower.md](checks/tests-that-assumed-a-fast-follower.md) | Two tests assumed that a follower was fast |
| [tools-memory.md](checks/tools-memory.md) | The tools' memory grows with an account, or with a run |
| [trial-skips-scheduled-calls.md](checks/trial-skips-scheduled-calls.md) | The trial repeated no scheduled call |
| [two-features-at-once-pass.md](checks/two-features-at-once-pass.md) | A changed call passed if it failed only on a record with two features |
| [unchecked-write-to-a-bucket.md](checks/unchecked-write-to-a-bucket.md) | The test of the history archive assumed that its damage had arrived (K161) |
| [verdicts-after-the-first-fixes.md](checks/verdicts-after-the-first-fixes.md) | What a tester found in the fixed verdicts |
| [verify-fails-fix-in-return.md](checks/verify-fails-fix-in-return.md) | `verify` failed a sound chain with a fix during a return |
| [verify-forgets-unfinished-correction.md](checks/verify-forgets-unfinished-correction.md) | A later migration's correction excused an unfinished one |
| [verify-never-asks-the-holder.md](checks/verify-never-asks-the-holder.md) | `verify` called blocks gone that one of many named nodes held |
| [verify-passes-on-stale-node.md](checks/verify-passes-on-stale-node.md) | `verify` passed on a node that knew that it was stale |
| [verify-shares-the-conversion.md](checks/verify-shares-the-conversion.md) | `verify` passed a wrong conversion that kept the money |
| [verify-skips-pruned-correction.md](checks/verify-skips-pruned-correction.md) | `verify` passed over a correction in pruned blocks |
| [verify-skips-records-of-new-rules.md](checks/verify-skips-records-of-new-rules.md) | `verify` compared no records for new rules |
| [verify-time-left.md](checks/verify-time-left.md) | `verify` gave a misleading time left |

## Clients

| File | Bug |
|---|---|
| [abandoned-comparison.md](clients/abandoned-comparison.md) | A restore left an abandoned branch's comparison of owners |
| [advice-for-a-future-moment.md](clients/advice-for-a-future-moment.md) | A balance for today gave advice that fits only a statement |
| [again-after-any-number.md](clients/again-after-any-number.md) | `--again-after` with a wrong number ran a call each time |
| [another-id-passed-for-the-rest-of-a-file.md](clients/another-id-passed-for-the-rest-of-a-file.md) | Another payment id passed for the rest of a file |
| [array-429-after-taken.md](clients/array-429-after-taken.md) | An array got 429 after its payment was taken |
| [balancers.md](clients/balancers.md) | Requests that belong together went to different nodes behind a balancer |
| [balances-file-is-world-readable.md](clients/balances-file-is-world-readable.md) | Every local user could read the file of balances |
| [balances-in-provisional-open-wrong-mirror.md](clients/balances-in-provisional-open-wrong-mirror.md) | A mirror that was opened in a provisional upgrade kept the wrong accounts |
| [balances-pass-unfinished-correction.md](clients/balances-pass-unfinished-correction.md) | `snapshot balances` passed an unfinished correction |
| [bystander-reads-references.md](clients/bystander-reads-references.md) | The owner of a fee account read other members' references |
| [campaign-calls-late-beside-a-flood.md](clients/campaign-calls-late-beside-a-flood.md) | Beside a flood, some calls took four blocks (cause not found) |
| [cancelled-upgrade-stops-every-member.md](clients/cancelled-upgrade-stops-every-member.md) | Bringing an upgrade forward stopped every member's feed |
| [catching-up-node-false-success.md](clients/catching-up-node-false-success.md) | A hold through a node that was catching up reported success and held nothing |
| [checkpoint-of-next-epoch-is-void.md](clients/checkpoint-of-next-epoch-is-void.md) | A node that had not seen a change of validators took a later checkpoint for lost |
| [closed-stderr-hides-nonce.md](clients/closed-stderr-hides-nonce.md) | With stderr closed, `tx send` sent a payment and showed no nonce |
| [dead-mirror-blocks-its-twin.md](clients/dead-mirror-blocks-its-twin.md) | A dead mirror's lock stopped the other copy |
| [excerpt-shows-other-legs.md](clients/excerpt-shows-other-legs.md) | A payee could open other banks' legs of a batch, and hide their own from them |
| [feed-cursor-names-foreign-accounts.md](clients/feed-cursor-names-foreign-accounts.md) | The feed's cursor told a member which foreign accounts paid a levy |
| [feed-omits-corrections.md](clients/feed-omits-corrections.md) | The feed passed a correction in silence, and a bare height named no chain |
| [feed-skips-after-accepted-loss.md](clients/feed-skips-after-accepted-loss.md) | After an accepted loss, the feed skipped later payments |
| [feed-skips-on-successor.md](clients/feed-skips-on-successor.md) | The feed skipped a successor chain's first blocks |
| [feed-skips-payment-by-alias.md](clients/feed-skips-payment-by-alias.md) | A filtered feed skipped a payment that named a converting account |
| [feed-two-losses.md](clients/feed-two-losses.md) | After two accepted losses, the feed named the wrong height |
| [files-after-the-first-fixes.md](clients/files-after-the-first-fixes.md) | The first fixes to paying files left wrong amounts, and stopped sound files |
| [files-paid-otherwise-than-meant.md](clients/files-paid-otherwise-than-meant.md) | Files were paid otherwise than they were meant |
| [finished-file-paid-its-start-again.md](clients/finished-file-paid-its-start-again.md) | A finished file paid its start again, and an answered repeat ran |
| [forked-client-crosses-answers.md](clients/forked-client-crosses-answers.md) | A Python client that was used after a fork took another payment's outcome |
| [forked-client-misses-own-write.md](clients/forked-client-misses-own-write.md) | A Python client that forked processes shared did not read its own writes |
| [former-chain-answers-nobody.md](clients/former-chain-answers-nobody.md) | A chain that has been replaced gives no statements, feed or outcomes (open) |
| [gap-on-one-of-two-stalls-mirror.md](clients/gap-on-one-of-two-stalls-mirror.md) | One follower's gap stalled the mirror, and slow round trips could too (K59) |
| [governance-believes-one-node.md](clients/governance-believes-one-node.md) | Governance commands believed one node |
| [hsm-session-never-reopened.md](clients/hsm-session-never-reopened.md) | Python never signed again after the HSM dropped its session |
| [huge-hold-traps.md](clients/huge-hold-traps.md) | A hold that was too large trapped |
| [k44-one-of-two-fakes-a-success.md](clients/k44-one-of-two-fakes-a-success.md) | With two URLs and one down, the other could fake a success or a page |
| [k45-checkpoint-set-back.md](clients/k45-checkpoint-set-back.md) | One node could set a client's checkpoint back (K45) |
| [k45-limits-of-clients.md](clients/k45-limits-of-clients.md) | What clients still cannot know (K45, K47, K58) |
| [k46-old-answer-after-a-pause.md](clients/k46-old-answer-after-a-pause.md) | A node answered at its old height after a short pause (K46) |
| [k48-feed-passes-a-fold.md](clients/k48-feed-passes-a-fold.md) | Before protocol 4, the feed passed an upgrade that merges or splits holds (K48) |
| [k49-forks-share-a-slot.md](clients/k49-forks-share-a-slot.md) | Two forked Python processes could overwrite the height that one had seen |
| [k50-final-block-not-found.md](clients/k50-final-block-not-found.md) | With short blocks a node could answer 404 for a final block |
| [k51-answer-without-checkpoint.md](clients/k51-answer-without-checkpoint.md) | An answer came with no checkpoint that covered it |
| [k52-proof-age-follows-genesis.md](clients/k52-proof-age-follows-genesis.md) | The default age of a proof followed the block time of the genesis |
| [k54-damaged-table-of-index.md](clients/k54-damaged-table-of-index.md) | Damage in the index's tables was never mended, or aborted the node |
| [k55-parked-account-stops-statements.md](clients/k55-parked-account-stops-statements.md) | One parked account stopped every statement and feed (K55) |
| [k56-parked-account-has-no-statements.md](clients/k56-parked-account-has-no-statements.md) | An account that was parked when the index began never got statements |
| [k79-history-follows-the-account.md](clients/k79-history-follows-the-account.md) | An account's history went to its new owner, and the old one was not told (K79) |
| [k80-search-points-at-anothers-call.md](clients/k80-search-points-at-anothers-call.md) | A long search gave away the place of another member's call (K80) |
| [k81-refusal-shows-a-setting.md](clients/k81-refusal-shows-a-setting.md) | A refusal showed that a closed setting exists (K81) |
| [k82-own-account-by-alias.md](clients/k82-own-account-by-alias.md) | A member got 403 for its own account by its new number (K82) |
| [kept-block-called-undone.md](clients/kept-block-called-undone.md) | The manual had members pay a kept block's payments twice |
| [keys-ignore-checkpoint.md](clients/keys-ignore-checkpoint.md) | `keys list --seen` showed a revoked key |
| [keys-list-believes-one-of-two.md](clients/keys-list-believes-one-of-two.md) | `keys list` believed one of two nodes |
| [killed-balances-open-a-mirror.md](clients/killed-balances-open-a-mirror.md) | The mirror opened on the cut output of a killed `snapshot balances` |
| [known22-python-a-third-suffices.md](clients/known22-python-a-third-suffices.md) | Exactly a third of the Python client's URLs could fake an outcome |
| [known22-tx-send-believes-expired.md](clients/known22-tx-send-believes-expired.md) | `tx send` believed one node's impossible `expired` |
| [lagging-node-false-exit-3.md](clients/lagging-node-false-exit-3.md) | Uploads and corrections exited with 3 on a lagging node's word |
| [lagging-node-false-success.md](clients/lagging-node-false-success.md) | A hold through a lagging node reported success and held nothing |
| [legs-by-alias.md](clients/legs-by-alias.md) | An excerpt tells a batch's legs apart by their text |
| [life-refuses-its-repeat-options.md](clients/life-refuses-its-repeat-options.md) | `tx send --life` refused the options that it had printed |
| [mirror-hangs-on-dead-database.md](clients/mirror-hangs-on-dead-database.md) | The mirror hangs in silence when its database's host goes dark, and never fails over |
| [mirror-ignores-its-authority.md](clients/mirror-ignores-its-authority.md) | The mirror ignored `--tls-ca` unless it had a certificate |
| [mirror-misses-payments-until-correction.md](clients/mirror-misses-payments-until-correction.md) | A member's mirror lacked the payments between a wrong conversion and its correction |
| [mirror-of-another-scope.md](clients/mirror-of-another-scope.md) | A mirror kept balances that its feed did not cover |
| [mirror-opened-above-the-tip.md](clients/mirror-opened-above-the-tip.md) | A mirror that was opened above the chain's tip kept wrong books in silence |
| [mirror-opened-for-another-feed.md](clients/mirror-opened-for-another-feed.md) | A mirror was opened that could never run |
| [mirror-opened-on-a-lost-block.md](clients/mirror-opened-on-a-lost-block.md) | A mirror that was opened on a lost block tried again for ever |
| [mirror-opens-from-another-genesis.md](clients/mirror-opens-from-another-genesis.md) | The mirror takes the balances of any genesis folder for its chain's, and stays wrong in silence |
| [mirror-stops-in-published-database.md](clients/mirror-stops-in-published-database.md) | The mirror stored nothing under logical replication |
| [module-read-in-a-commit.md](clients/module-read-in-a-commit.md) | A panic in reading a module could have stopped every validator at an upgrade |
| [new-member-cannot-open-mirror.md](clients/new-member-cannot-open-mirror.md) | The mirror called the balances of a member with no account damaged |
| [no-failover-after-proxy-4xx.md](clients/no-failover-after-proxy-4xx.md) | One proxy's 404 stopped a command that named healthy nodes |
| [nul-id-stops-postgresql-loaders.md](clients/nul-id-stops-postgresql-loaders.md) | An id with U+0000 stopped other members' PostgreSQL loaders |
| [numeric-id-hides-reference.md](clients/numeric-id-hides-reference.md) | A payee lost its reference if a batch's amount equalled another party's account id |
| [offline-signers-lack-the-tag.md](clients/offline-signers-lack-the-tag.md) | After an accepted loss, what `tx sign` signed could not run |
| [old-correction-stops-mirror-after-next-layout.md](clients/old-correction-stops-mirror-after-next-layout.md) | A harmless correction stopped members' feeds after the next layout |
| [one-bad-list-ends-mirror.md](clients/one-bad-list-ends-mirror.md) | One of two followers cannot read `withdrawn.crt`, and the clients give up instead of using the other |
| [openapi-empty-objects.md](clients/openapi-empty-objects.md) | The OpenAPI document gave a query no fields |
| [other-certificate-says-expired.md](clients/other-certificate-says-expired.md) | With another member's certificate, both clients called a successful payment expired |
| [own-nonce-on-successor.md](clients/own-nonce-on-successor.md) | A repeat with the bank's own nonce paid again on a successor chain |
| [payee-tested-guesses-after-a-loss.md](clients/payee-tested-guesses-after-a-loss.md) | After a loss, a payee could test guesses of a file's other rows |
| [pending-on-a-node-that-never-took-it.md](clients/pending-on-a-node-that-never-took-it.md) | A node said `pending` of a call that it never took |
| [python-feed-stuck-on-a-failed-call.md](clients/python-feed-stuck-on-a-failed-call.md) | One failed call that is not JSON stopped every Python feed |
| [python-gives-up-behind-a-balancer.md](clients/python-gives-up-behind-a-balancer.md) | Behind a balancer, one node's 410 ended the mirror |
| [python-lowers-height-twice.md](clients/python-lowers-height-twice.md) | A late refusal of the feed made the Python client miss its own payment |
| [python-misses-payment-after-loss.md](clients/python-misses-payment-after-loss.md) | After an accepted loss, the Python client could miss its own payment |
| [python-never-confirms-expired.md](clients/python-never-confirms-expired.md) | Python's `settle` said `Unknown` for ever of an expired payment |
| [python-one-liar-fakes-rejected.md](clients/python-one-liar-fakes-rejected.md) | One lying URL of four made the Python client say `Rejected` |
| [python-reads-another-chain.md](clients/python-reads-another-chain.md) | The Python client used a node of another chain |
| [python-search-stuck-on-dead-url.md](clients/python-search-stuck-on-dead-url.md) | One dead URL kept the Python client from finding an old payment |
| [python-statements-ignore-min-height.md](clients/python-statements-ignore-min-height.md) | Python's statements said that a confirmed payment had not run |
| [python-stuck-after-accepted-loss.md](clients/python-stuck-after-accepted-loss.md) | After an accepted loss, the Python client read nothing |
| [python-takes-other-chains-refusal.md](clients/python-takes-other-chains-refusal.md) | The Python client took another chain's refusal |
| [refused-call-runs.md](clients/refused-call-runs.md) | An operators' call ran, and was recorded as refused |
| [refused-token-named-no-node.md](clients/refused-token-named-no-node.md) | A refused token named no node |
| [repeat-runs-twice.md](clients/repeat-runs-twice.md) | A repeated `upgrade call` ran twice |
| [repeat-with-another-key.md](clients/repeat-with-another-key.md) | A repeat of `tx send` could be signed with another key |
| [reread-in-correction-misses-payments.md](clients/reread-in-correction-misses-payments.md) | A feed that was read again during a correction lacked payments |
| [resigned-long-lived-pays-twice.md](clients/resigned-long-lived-pays-twice.md) | A long-lived payment that was signed again was paid twice |
| [restart-in-comparison-refuses-members.md](clients/restart-in-comparison-refuses-members.md) | A node that restarted in a comparison of owners refused members' earlier blocks |
| [restarted-index-lets-blocks-go.md](clients/restarted-index-lets-blocks-go.md) | An index of statements that started again let unread blocks be pruned |
| [return-leaves-mirror-without-payments.md](clients/return-leaves-mirror-without-payments.md) | After a return, a member's mirror lacked a final payment |
| [rewind-too-short-keeps-lost-payment.md](clients/rewind-too-short-keeps-lost-payment.md) | `rewind` took any height, and the mirror kept lost payments |
| [rewritten-proof-called-false.md](clients/rewritten-proof-called-false.md) | A true proof was called false once a JSON library had saved it |
| [saved-proof-lacks-handovers.md](clients/saved-proof-lacks-handovers.md) | `proof get --out` saved a proof that `proof check` called false |
| [search-believes-old-home.md](clients/search-believes-old-home.md) | The search for an expired payment could read an old home's blocks |
| [second-loss-keeps-checkpoint.md](clients/second-loss-keeps-checkpoint.md) | After a loss that undoes an earlier recovery, checkpoints wait and the mirror cannot rewind (open) |
| [shared-seen-file-goes-back.md](clients/shared-seen-file-goes-back.md) | Two commands that shared a `--seen` file set it back |
| [since-accepts-former-quorum.md](clients/since-accepts-former-quorum.md) | `proof get --since` verified a balance from validators that it knew were removed |
| [stale-blame.md](clients/stale-blame.md) | The Python client blamed a healthy node after a timeout |
| [statement-csv-runs-formula.md](clients/statement-csv-runs-formula.md) | A payer's reference became a formula in the payee's statement |
| [statement-index-counts-foreign-levies.md](clients/statement-index-counts-foreign-levies.md) | A member's statements count the foreign accounts that paid a levy |
| [status-behind-a-balancer.md](clients/status-behind-a-balancer.md) | `status` failed on a balancer's dead backend |
| [successor-outcome-says-expired.md](clients/successor-outcome-says-expired.md) | A successor chain called a successful payment expired |
| [successor-statement-invents-past.md](clients/successor-statement-invents-past.md) | A successor chain gives statements and balances for times before it existed, and they are wrong |
| [true-proof-called-false-at-handover.md](clients/true-proof-called-false-at-handover.md) | `proof check` called a true proof false after a change of validators |
| [tx-send-exits-1-after-paying.md](clients/tx-send-exits-1-after-paying.md) | `tx send` exited 1 after a payment that succeeded |
| [tx-send-repeat-exits-1.md](clients/tx-send-repeat-exits-1.md) | The documented repeat of `tx send` exited 1 for a call that succeeded |
| [unparsed-answer-names-no-chain.md](clients/unparsed-answer-names-no-chain.md) | The refusal of an unparsed request named no chain |
| [unprinted-nonce-pays-twice.md](clients/unprinted-nonce-pays-twice.md) | `tx send` sent a payment whose nonce it could not print |
| [update-takes-members-history.md](clients/update-takes-members-history.md) | Updating from 0.7.0 took members' history away |
| [verdicts-that-the-record-did-not-give.md](clients/verdicts-that-the-record-did-not-give.md) | Clients gave verdicts on payment ids that the record did not give |
| [what-a-member-could-learn.md](clients/what-a-member-could-learn.md) | Errors and a cursor told a member of another's business |

## Clocks

| File | Bug |
|---|---|
| [closed-period-moves-after-clock-fix.md](clocks/closed-period-moves-after-clock-fix.md) | A closed period grew after the validators' clocks were corrected |
| [empty-validator-takes-time-by-founders-f.md](clocks/empty-validator-takes-time-by-founders-f.md) | A validator on an empty disk takes the time by the founders' f |
| [follower-never-shows-clocks-notice.md](clocks/follower-never-shows-clocks-notice.md) | A follower never showed the notice `clocks` |
| [k32-quorum-boots-with-wrong-clocks.md](clocks/k32-quorum-boots-with-wrong-clocks.md) | A quorum that booted with wrong clocks set off scheduled calls (K32) |
| [may-stop-counts-validator-without-time.md](clocks/may-stop-counts-validator-without-time.md) | A validator without the time counted as voting |
| [new-disk-believes-a-leap.md](clocks/new-disk-believes-a-leap.md) | A validator on a new disk believed a leap of the timestamps |
| [old-block-confirms-boot-clock.md](clocks/old-block-confirms-boot-clock.md) | The last block before an outage confirmed clocks that resumed from its time |
| [one-shutdown-clock-holds-stamps-back.md](clocks/one-shutdown-clock-holds-stamps-back.md) | After an outage, one slow clock and one silent validator hold timestamps back |
| [one-slow-clock-holds-stamps-back.md](clocks/one-slow-clock-holds-stamps-back.md) | One slow clock held timestamps back while another validator was down |
| [restart-confirms-wrong-boot-clock.md](clocks/restart-confirms-wrong-boot-clock.md) | A restart confirmed a wrong clock |
| [running-validator-trusts-leap.md](clocks/running-validator-trusts-leap.md) | The one validator that had not rebooted trusted a false leap |
| [true-outage-takes-two-fast-clocks.md](clocks/true-outage-takes-two-fast-clocks.md) | Two fast clocks of four set the time against a true word |
| [two-fast-clocks-unsettle-all.md](clocks/two-fast-clocks-unsettle-all.md) | Two fast clocks at a boot left every validator following its wall clock |
| [two-slow-clocks-turn-time-back.md](clocks/two-slow-clocks-turn-time-back.md) | Two wrong clocks of four moved timestamps by a day when a third validator restarted |
| [wrong-clocks-at-boot-charge-fees.md](clocks/wrong-clocks-at-boot-charge-fees.md) | Two clocks that were wrong at a boot moved money |
| [wrong-quorum-of-clocks.md](clocks/wrong-quorum-of-clocks.md) | Timestamps follow a quorum of wrong clocks |

## Corrections

| File | Bug |
|---|---|
| [correction-behind-a-lift.md](corrections/correction-behind-a-lift.md) | A correction was authorized just behind a lift, and overwrote a record |
| [correction-from-given-up-branch.md](corrections/correction-from-given-up-branch.md) | A correction's file from a given-up branch passed the check of the hold |
| [correction-writes-unchecked.md](corrections/correction-writes-unchecked.md) | `correction prepare` and `verify` passed a module that wrote the wrong values |
| [field-set-to-its-wrong-value.md](corrections/field-set-to-its-wrong-value.md) | A correction overwrote a field that a call had set to its wrong value |
| [first-module-unchecked.md](corrections/first-module-unchecked.md) | Nothing checked the totals of `marrow-v1` |
| [from-snapshot-drops-correction.md](corrections/from-snapshot-drops-correction.md) | A successor chain dropped an unfinished correction |
| [hold-misses-batch.md](corrections/hold-misses-batch.md) | A hold on transfers missed batches under older modules |
| [k88-return-is-not-tried.md](corrections/k88-return-is-not-tried.md) | Validators did not try a return (K88) |
| [known14-correction-twice.md](corrections/known14-correction-twice.md) | A correction could run twice |
| [known16-unchecked-module-mints.md](corrections/known16-unchecked-module-mints.md) | A module without `stepwise-buckets` created money |
| [known28-repair-waits-in-pause.md](corrections/known28-repair-waits-in-pause.md) | A repair did not reach a large parked account in a paused fold |
| [leading-zeros-run-out-of-gas.md](corrections/leading-zeros-run-out-of-gas.md) | An amount with 100,000 leading zeros was admitted, and failed with an unlisted error |
| [older-sdk-overwrites-field.md](corrections/older-sdk-overwrites-field.md) | `correction prepare` passed a module that guesses which fields calls have set |
| [released-phantom-hold.md](corrections/released-phantom-hold.md) | The example correction miscounted a hold that only the wrong fold had made |
| [repaired-call-not-woken.md](corrections/repaired-call-not-woken.md) | A call that waited for a repair could be left asleep |
| [replaced-correction.md](corrections/replaced-correction.md) | Replacing a stopped correction corrupted the records that it had reached |
| [return-changed-an-owner.md](corrections/return-changed-an-owner.md) | A wrong inverse changed an owner in a return |
| [return-garbles-new-owner.md](corrections/return-garbles-new-owner.md) | A return gave an account to a key that nobody has |
| [reused-hold-id.md](corrections/reused-hold-id.md) | A correction rewrote a new hold that had a released one's id |
| [rewritten-after-prepare.md](corrections/rewritten-after-prepare.md) | A correction overwrote a hold that was reused after `prepare` |
| [successor-takes-other-fix-with-correction.md](corrections/successor-takes-other-fix-with-correction.md) | `genesis from-snapshot --code` took a fixed module with another module's correction |

## Followers

| File | Bug |
|---|---|
| [apply-to-follower-exits-0.md](followers/apply-to-follower-exits-0.md) | A recovery applied to a follower reached no validator |
| [damaged-index-denies-payments.md](followers/damaged-index-denies-payments.md) | One flipped bit made a follower deny final payments |
| [false-handover-crashes-follower.md](followers/false-handover-crashes-follower.md) | A false handover aborted whoever checked it |
| [flipped-bit-kills-statements.md](followers/flipped-bit-kills-statements.md) | One flipped bit stopped the index of statements for good |
| [follower-ahead.md](followers/follower-ahead.md) | A recovery never began if a follower was one to three blocks ahead |
| [follower-keeps-lost-term.md](followers/follower-keeps-lost-term.md) | A node kept a term that was lost |
| [follower-pair-freezes.md](followers/follower-pair-freezes.md) | Two followers that listed each other froze |
| [follower-serves-far-behind.md](followers/follower-serves-far-behind.md) | A follower served without bound behind an upstream node that said `syncing` |
| [former-quorum-feeds-lagging-node.md](followers/former-quorum-feeds-lagging-node.md) | Removed validators could feed their own blocks to a node that knew of their removal |
| [former-quorum-halts-follower.md](followers/former-quorum-halts-follower.md) | Removed validators halted a follower that had seen their removal |
| [half-made-index-never-opens.md](followers/half-made-index-never-opens.md) | A power cut at the first start left a follower without statements |
| [indexing-follower-claims-a-gap.md](followers/indexing-follower-claims-a-gap.md) | A follower that was still indexing answered 410 |
| [old-archive-file-stops-statements.md](followers/old-archive-file-stops-statements.md) | One damaged old file of the archive stopped all statements |
| [one-upstream-erases-follower.md](followers/one-upstream-erases-follower.md) | One upstream's word made a follower erase its state and history |
| [power-cut-gaps-statements.md](followers/power-cut-gaps-statements.md) | A power cut took away statements that had been given (also K53) |
| [slow-disk-serves-far-behind.md](followers/slow-disk-serves-far-behind.md) | A validator on a slow disk served ever older answers |
| [statement-denies-new-account.md](followers/statement-denies-new-account.md) | A lagging follower said that a new account does not exist |

## Governance

| File | Bug |
|---|---|
| [abandoned-motion-revives-ceiling.md](governance/abandoned-motion-revives-ceiling.md) | An abandoned motion brought a lifted ceiling back |
| [approvals-count-after-loss.md](governance/approvals-count-after-loss.md) | After an accepted loss, approvals from the lost blocks counted again |
| [block-weight-again-does-nothing.md](governance/block-weight-again-does-nothing.md) | `upgrade block-weight` reported success and did nothing |
| [busy-operator-blocks-submit.md](governance/busy-operator-blocks-submit.md) | One operator's eight open motions kept a signed hold off the chain |
| [cancellation-void-when-drafted.md](governance/cancellation-void-when-drafted.md) | Under protocol 2, a cancellation could be void when it was drafted |
| [cancelled-change-reported-decided.md](governance/cancelled-change-reported-decided.md) | A cancelled change was reported as decided |
| [dashboard-deadline-timeline-counter.md](governance/dashboard-deadline-timeline-counter.md) | The dashboard misled about a deadline, a cancelled repair and a fold |
| [dead-newcomer-counts-as-ready.md](governance/dead-newcomer-counts-as-ready.md) | A newcomer that had died still counted as ready |
| [drafts-before-protocol-3.md](governance/drafts-before-protocol-3.md) | Commands drafted upgrades and corrections under protocols that do not guard them |
| [hold-kind-due-is-refused.md](governance/hold-kind-due-is-refused.md) | `upgrade hold --kind due` was refused |
| [k101-member-blocks-rollback.md](governance/k101-member-blocks-rollback.md) | One member could make a rollback lapse (K101) |
| [k14-roster-without-bound.md](governance/k14-roster-without-bound.md) | A roster could outgrow the store's records |
| [k89-frozen-rules.md](governance/k89-frozen-rules.md) | Faults that no release can fix (K90, K91, K95, K96, K102) |
| [k89-leader-misuses-approvals.md](governance/k89-leader-misuses-approvals.md) | Below protocol 3, a lying leader could misuse approvals (K89) |
| [k94-tip-misses-a-final-block.md](governance/k94-tip-misses-a-final-block.md) | A confirmed tip missed a block that one validator had applied (K94) |
| [known15-cancel-wrong-change.md](governance/known15-cancel-wrong-change.md) | A cancellation withdrew the wrong change |
| [known15-old-removal.md](governance/known15-old-removal.md) | An old removal undid a newer addition |
| [known34-identity-of-zeros.md](governance/known34-identity-of-zeros.md) | The wide signature library takes (0, 0, 0) for the identity |
| [late-relative-height-revives.md](governance/late-relative-height-revives.md) | A late repeat of `--height +N` signed a second motion, which revived a cancelled upgrade |
| [light-blocks-stall-next-migration.md](governance/light-blocks-stall-next-migration.md) | An accepted block weight left no room for a step (K97) |
| [locked-change-blocks-cancel.md](governance/locked-change-blocks-cancel.md) | A locked-in change kept an older upgrade from being cancelled |
| [lying-leader-stops-old-release.md](governance/lying-leader-stops-old-release.md) | A lying leader can stop validators on 0.4.0 |
| [member-keys-repeat-revives-revoked-key.md](governance/member-keys-repeat-revives-revoked-key.md) | A repeated `upgrade member-keys` revived a revoked key |
| [mixed-cancel-never-adds-up.md](governance/mixed-cancel-never-adds-up.md) | Cancellations by two releases did not add up |
| [new-rules-ignore-signed-ceiling.md](governance/new-rules-ignore-signed-ceiling.md) | New rules ignored their signed ceiling (K92) |
| [nodes-count-twin-draft.md](governance/nodes-count-twin-draft.md) | Nodes counted a second draft of an operators' call |
| [open-motions-halt.md](governance/open-motions-halt.md) | Open motions outgrew the system record |
| [pace-says-done-and-pending-upgrade-lifts-it.md](governance/pace-says-done-and-pending-upgrade-lifts-it.md) | A repeated `upgrade pace` signed nothing, and a pending upgrade lifted the ceiling |
| [protocol-approval-after-rollback.md](governance/protocol-approval-after-rollback.md) | One approval stopped a validator that had just gone back to 0.4.0 |
| [provisional-pot.md](governance/provisional-pot.md) | A provisional upgrade with a new pot passed its motion and could not be uploaded |
| [quiet-chain-takes-any-capacity.md](governance/quiet-chain-takes-any-capacity.md) | On a quiet chain, every validator is ready for any capacity (open) |
| [relative-height-never-joins.md](governance/relative-height-never-joins.md) | Operators who each gave `--height +N` never joined one motion |
| [remove-members-typo.md](governance/remove-members-typo.md) | Removing a key that was no member exited with 0 |
| [repair-lifts-newer-ceiling.md](governance/repair-lifts-newer-ceiling.md) | A repair's older ceiling replaced a newer one (K93) |
| [respaced-call-runs-twice.md](governance/respaced-call-runs-twice.md) | A repeated operators' call ran again (K87) |
| [rollback-from-protocol-4-lapses.md](governance/rollback-from-protocol-4-lapses.md) | A member could block the rollback to a module that protocol 4 replaced |
| [roster-needed-miscounts.md](governance/roster-needed-miscounts.md) | A change of roster showed the wrong number of validators as needed |
| [same-propose-splits-on-ceiling.md](governance/same-propose-splits-on-ceiling.md) | The same `upgrade propose` by every operator approved two motions |
| [short-notice-in-migration.md](governance/short-notice-in-migration.md) | Changes of roster and protocol got a repair's short notice |
| [slow-clock-believes-lagging-node.md](governance/slow-clock-believes-lagging-node.md) | A governance command believed a lagging node, and a liar could lower `+N` |
| [smallest-blocks.md](governance/smallest-blocks.md) | The least size of a block holds neither every call nor through every motion (open) |
| [stale-cancel.md](governance/stale-cancel.md) | A late operator's cancellation spoiled the next one |
| [stale-removal-blocks-removal.md](governance/stale-removal-blocks-removal.md) | An outdated removal kept a member from being removed |
| [the-way-back-closed-without-a-word.md](governance/the-way-back-closed-without-a-word.md) | Three wrong answers around the way back |
| [unrelated-call-voids-open-motion.md](governance/unrelated-call-voids-open-motion.md) | The expiry of one decided call voids unrelated open motions (open) |
| [void-motion-says-try-again.md](governance/void-motion-says-try-again.md) | A motion that was void for good got "try again" |

## Import

| File | Bug |
|---|---|
| [csv-lost-empty-text.md](import/csv-lost-empty-text.md) | A CSV export lost an empty text |
| [export-omitted-rowless-records.md](import/export-omitted-rowless-records.md) | An export left out records without a row, and the import called the file whole |
| [genesis-drops-decisions.md](import/genesis-drops-decisions.md) | Genesis folders dropped operators' decisions in silence |
| [import-dropped-filled-cells.md](import/import-dropped-filled-cells.md) | An import dropped filled cells |
| [import-guesses-amounts.md](import/import-guesses-amounts.md) | `genesis import` read `1,000` as 1, and two stray quotes swallowed rows |
| [import-keeps-escapes-and-guards.md](import/import-keeps-escapes-and-guards.md) | `genesis import` stored other programs' escapes and guards as data |
| [import-padded-split-number.md](import/import-padded-split-number.md) | `genesis import` still read `1,000` as 1 after a space |
| [import-revives-revoked-key.md](import/import-revives-revoked-key.md) | Export and import revived a revoked key |
| [import-split-hold-id-and-whole-quotes.md](import/import-split-hold-id-and-whole-quotes.md) | `genesis import` took a split hold id, and dropped a memo's own quotes |
| [import-split-number-in-a-short-row.md](import/import-split-number-in-a-short-row.md) | `genesis import` read `1,000` as 1 in a row without a memo |
| [json-export-lost-its-note.md](import/json-export-lost-its-note.md) | An export with `--json` lost its note of payment ids |
| [known23-killed-export-imports.md](import/known23-killed-export-imports.md) | An interrupted `export` imported as a smaller ledger |
| [rearranged-export-lost-its-marks.md](import/rearranged-export-lost-its-marks.md) | An export that a spreadsheet had rearranged lost its marks |
| [tools-choose-state.md](import/tools-choose-state.md) | Tools chose which state to notice |

## Membership

| File | Bug |
|---|---|
| [handover-without-block-stops.md](membership/handover-without-block-stops.md) | A handover without its block stopped the chain |
| [known37-honest-peer-ignored.md](membership/known37-honest-peer-ignored.md) | An honest validator was ignored for forwarding 65 invalid calls |
| [last-block-without-seal.md](membership/last-block-without-seal.md) | A crash of all at an epoch's last block left the chain stopped |
| [leavers-hold-last-block.md](membership/leavers-hold-last-block.md) | The next roster hung up on the only holders of an epoch's last blocks |
| [may-stop-ignores-witness.md](membership/may-stop-ignores-witness.md) | `may-stop` allowed the stop of a witness that the chain needed |
| [move-with-slow-clock.md](membership/move-with-slow-clock.md) | A second move, to a machine whose clock was behind, was ignored |
| [moved-at-handover.md](membership/moved-at-handover.md) | A moved home never signed if the chain stopped on an epoch's last block |
| [moved-newcomer-unknown-to-latecomer.md](membership/moved-newcomer-unknown-to-latecomer.md) | A move was dropped by a validator that did not know the mover yet |
| [moved-validators-cannot-meet.md](membership/moved-validators-cannot-meet.md) | Validators that had moved could not meet after a restart |
| [new-home-shut-out.md](membership/new-home-shut-out.md) | A machine's memory of a given-up term kept its new home from voting |
| [newcomer-stands-by.md](membership/newcomer-stands-by.md) | A remade newcomer took old blocks for new ones, and became an original |
| [old-newcomers.md](membership/old-newcomers.md) | A change of protocol ignored the newcomers of a change of roster, and the chain stopped |
| [removed-founders-block-sync.md](membership/removed-founders-block-sync.md) | Removed founders under `[peers]` kept a validator from fetching the state |
| [smaller-roster-strands-validator.md](membership/smaller-roster-strands-validator.md) | A validator that missed a removal waited for a quorum of the old roster |
| [stored-moves-override-peers.md](membership/stored-moves-override-peers.md) | A stored announcement overrode a corrected `[peers]` for ever |
| [validator-that-cannot-vote-counts-as-ready.md](membership/validator-that-cannot-vote-counts-as-ready.md) | A validator that could not vote reported ready for a roster |

## Modules

| File | Bug |
|---|---|
| [euro-calls-fail-beside-kuna.md](modules/euro-calls-fail-beside-kuna.md) | Calls in euros failed beside kuna |
| [merge-hides-holds.md](modules/merge-hides-holds.md) | After a merge, `holds` omitted holds |
| [merged-payee-cannot-exchange.md](modules/merged-payee-cannot-exchange.md) | A merged account could not accept an offer |
| [number-pays-another-member.md](modules/number-pays-another-member.md) | A payment to an account's number went to another member |

## Operations

| File | Bug |
|---|---|
| [bad-withdrawn-list-stops-validators.md](operations/bad-withdrawn-list-stops-validators.md) | A flawed list of withdrawn certificates kept validators from starting |
| [busy-peer-denies-its-blocks.md](operations/busy-peer-denies-its-blocks.md) | A busy peer's refusal counted as its word that it had run no later block |
| [container-misses-its-tasks-limit.md](operations/container-misses-its-tasks-limit.md) | A container did not see a memory limit on its parent group |
| [damaged-home-stops-deploy.md](operations/damaged-home-stops-deploy.md) | One damaged home stopped `deploy up --genesis` for its whole machine |
| [dashboard-misleads.md](operations/dashboard-misleads.md) | The dashboard and `upgrade ready` gave false times and wrong advice |
| [dashboard-wrong-answers.md](operations/dashboard-wrong-answers.md) | Seven wrong answers of the dashboard |
| [deploy-starts-backups.md](operations/deploy-starts-backups.md) | `deploy up` started backups in place of their homes |
| [devnet-recover-accepts-loss.md](operations/devnet-recover-accepts-loss.md) | `devnet recover` signed away a final payment unasked |
| [devnet-recover-races.md](operations/devnet-recover-races.md) | `devnet recover` gave up while one node was a block behind |
| [devnet-recover-waits-with-no-home.md](operations/devnet-recover-waits-with-no-home.md) | `devnet recover` waited three minutes when every home was lost |
| [down-signals-other-namespace.md](operations/down-signals-other-namespace.md) | `deploy down` signalled an unrelated process |
| [error-texts-outgrow-memory.md](operations/error-texts-outgrow-memory.md) | One member took a validator past its 3 GiB (K5, K6) |
| [false-not-ready.md](operations/false-not-ready.md) | Under protocol 2 a healthy change of roster showed as failing |
| [feed-halts-on-failed-operators-call.md](operations/feed-halts-on-failed-operators-call.md) | Reading a failed operators' call halted every node |
| [halt-quotes-a-fork.md](operations/halt-quotes-a-fork.md) | A halt that quoted certain words counted as a fork |
| [halts-told-by-their-words.md](operations/halts-told-by-their-words.md) | Halts were told apart by their words |
| [interrupted-at-once.md](operations/interrupted-at-once.md) | A command that was interrupted at once left its output folder |
| [ipv6-name-never-connects.md](operations/ipv6-name-never-connects.md) | A validator whose name has only an IPv6 address could not be dialled |
| [k01-replayed-greeting.md](operations/k01-replayed-greeting.md) | A replayed greeting kept validators from connecting |
| [k10-a-call-halts-every-leader.md](operations/k10-a-call-halts-every-leader.md) | A call that met a bug halted every leader |
| [k15-modules-are-never-freed.md](operations/k15-modules-are-never-freed.md) | Compiled modules were never freed |
| [k159-spare-ignores-pending-roster.md](operations/k159-spare-ignores-pending-roster.md) | A node counted on validators that were about to leave (K159) |
| [k4-panic-in-a-request.md](operations/k4-panic-in-a-request.md) | A panic in any request's handler aborted the node |
| [k75-open-by-default.md](operations/k75-open-by-default.md) | A home without `api_open` served the ledger to anybody (K75) |
| [k78-help-shows-token.md](operations/k78-help-shows-token.md) | `node --help` printed the token in `STEPWISE_UPSTREAM` |
| [k83-headers-past-the-limit.md](operations/k83-headers-past-the-limit.md) | Long headers passed, or got no problem document |
| [k84-rebuilt-home-strands-followers.md](operations/k84-rebuilt-home-strands-followers.md) | A rebuilt home's new token stranded its followers |
| [k85-follower-keeps-old-certificate.md](operations/k85-follower-keeps-old-certificate.md) | A follower took up a renewed certificate only at a restart |
| [known33-handshakes-from-many-addresses.md](operations/known33-handshakes-from-many-addresses.md) | Several addresses could take every place for handshakes |
| [lacks-protocol-aborts-in-migration.md](operations/lacks-protocol-aborts-in-migration.md) | In a migration, a node that lacked the next protocol aborted |
| [lacks-protocol-says-catching-up.md](operations/lacks-protocol-says-catching-up.md) | A node that lacked the next protocol said that it was catching up |
| [lagging-validator-runs-out-of-files.md](operations/lagging-validator-runs-out-of-files.md) | A validator that lagged kept every block of the lag in consensus's storage |
| [late-view-lowers-height-run.md](operations/late-view-lowers-height-run.md) | A late verdict made a validator understate the blocks that it had run |
| [leads-on-nodes.md](operations/leads-on-nodes.md) | Leads on nodes that led to no change |
| [leave-and-leave-behind.md](operations/leave-and-leave-behind.md) | One leave to stop, a change of roster and `--leave-behind` together stopped the chain |
| [leave-lapses-while-asked-for.md](operations/leave-lapses-while-asked-for.md) | A validator stopped counting as leaving while it still asked for leave |
| [ledger-is-world-readable.md](operations/ledger-is-world-readable.md) | Every local user could read the ledger's files |
| [long-polls-take-every-connection.md](operations/long-polls-take-every-connection.md) | Waiting for outcomes shut out every other request |
| [may-stop-counts-stuck-validator.md](operations/may-stop-counts-stuck-validator.md) | `node may-stop` counted a validator that a change of protocol had left behind |
| [may-stop-counts-syncing-validator.md](operations/may-stop-counts-syncing-validator.md) | `node may-stop` counted a validator that was far behind |
| [may-stop-forgets-wards.md](operations/may-stop-forgets-wards.md) | The ward of a stopped witness still counted |
| [may-stop-halted-reserves-nothing.md](operations/may-stop-halted-reserves-nothing.md) | A halted validator's yes from `node may-stop` reserved nothing |
| [may-stop-ignores-roster-change.md](operations/may-stop-ignores-roster-change.md) | `node may-stop` said yes across a change of roster, and the chain stopped |
| [may-stop-in-roll-trusts-0.5.md](operations/may-stop-in-roll-trusts-0.5.md) | `node may-stop` counted a validator that had stopped applying blocks, and passed on an old node's yes |
| [may-stop-misses-broken-link.md](operations/may-stop-misses-broken-link.md) | `node may-stop` said yes while two other validators could not reach each other |
| [may-stop-never-after-removal.md](operations/may-stop-never-after-removal.md) | A removed validator never got a yes from `node may-stop` |
| [may-stop-never-on-0.4.md](operations/may-stop-never-on-0.4.md) | The documented roll from 0.4.0 never got its permission to stop |
| [may-stop-reserves-nothing.md](operations/may-stop-reserves-nothing.md) | Two operators could both get a yes from `node may-stop` |
| [member-locks-out-operator.md](operations/member-locks-out-operator.md) | One member's junk kept an operator from its own node |
| [member-stops-chain-through-witness.md](operations/member-stops-chain-through-witness.md) | One member's junk kept validators from their witnesses |
| [members-fill-a-lane.md](operations/members-fill-a-lane.md) | Many members together could fill a lane (also K103) |
| [memory-creeps.md](operations/memory-creeps.md) | Memory grows by about 1 KiB a block |
| [old-checkpoint-freezes-follower.md](operations/old-checkpoint-freezes-follower.md) | One query froze a follower's whole API while its bucket was silent |
| [program-needs-the-builders-processor.md](operations/program-needs-the-builders-processor.md) | The program needed its builder's processor |
| [proposal-halts-voters.md](operations/proposal-halts-voters.md) | A proposal that met a bug halted every voter |
| [proxy-refuses-recovery.md](operations/proxy-refuses-recovery.md) | The shipped proxy refused a recovery that kept over 4 MiB of blocks |
| [proxy-spools-bodies.md](operations/proxy-spools-bodies.md) | The shipped proxy let one client spool 32 GiB |
| [readmitting-last-certificate-bars-all.md](operations/readmitting-last-certificate-bars-all.md) | Readmitting the last certificate barred everybody |
| [ready-answers-for-another-follower.md](operations/ready-answers-for-another-follower.md) | `node ready` passed a follower's home that had never run |
| [ready-ignores-memory-limit.md](operations/ready-ignores-memory-limit.md) | `node ready` did not see a container's memory limit |
| [ready-overstates-memory.md](operations/ready-overstates-memory.md) | `node ready` overstated memory under a shared or soft limit |
| [ready-strict-after-restart.md](operations/ready-strict-after-restart.md) | `node ready` failed a node for one late block after a restart |
| [ready-without-a-record.md](operations/ready-without-a-record.md) | A newcomer was ready with a record that it had not earned, or with none |
| [replace-interrupted-orphans-node.md](operations/replace-interrupted-orphans-node.md) | Ctrl-C in `devnet replace` orphaned a node |
| [restore-as-root-bricks-service.md](operations/restore-as-root-bricks-service.md) | A restore as root left a node that could not start |
| [shorter-blocks-leave-nodes-syncing.md](operations/shorter-blocks-leave-nodes-syncing.md) | After blocks got shorter, nodes refused clients until they restarted |
| [silent-bucket-stops-feed.md](operations/silent-bucket-stops-feed.md) | Two unanswered requests to the bucket stopped the live feed |
| [slow-start-is-killed.md](operations/slow-start-is-killed.md) | systemd could kill a node that started slowly |
| [start-flushes-whole-filesystem.md](operations/start-flushes-whole-filesystem.md) | A starting node flushes its whole filesystem |
| [stranger-takes-every-tls-connection.md](operations/stranger-takes-every-tls-connection.md) | One address with no valid certificate shut every member out |
| [three-members-fill-a-lane.md](operations/three-members-fill-a-lane.md) | Three members could take all of a lane |
| [time-left-misleads.md](operations/time-left-misleads.md) | The time left in a fold was over 100 times too long, and then far too short |
| [trial-panics-on-unknown-protocol.md](operations/trial-panics-on-unknown-protocol.md) | A module and an unknown protocol at one height crashed every validator |
| [uncounted-remote-witness.md](operations/uncounted-remote-witness.md) | A restarted validator counted too few remote witnesses (K43) |
| [url-taken-for-a-path.md](operations/url-taken-for-a-path.md) | `snapshot save --out s3://bucket/x` wrote a local folder |
| [vanished-withdrawn-list.md](operations/vanished-withdrawn-list.md) | A vanished list readmitted every certificate at the next start |
| [withdrawn-certificate-still-pays.md](operations/withdrawn-certificate-still-pays.md) | A withdrawn certificate kept its open requests and the witness |
| [witness-forgets-its-wards.md](operations/witness-forgets-its-wards.md) | A witness forgot its wards in a stall |
| [word-for-a-node-of-0.7.0.md](operations/word-for-a-node-of-0.7.0.md) | A word for a running node of 0.7.0 failed with an obscure error |
| [devnet-up-opens-closed-node.md](operations/devnet-up-opens-closed-node.md) | `devnet up` opened a node that its operator had closed |

## Pool

| File | Bug |
|---|---|
| [accepted-expire-in-short-blocks.md](pool/accepted-expire-in-short-blocks.md) | Accepted payments expired in 250 ms blocks |
| [accepted-wait-half-their-life.md](pool/accepted-wait-half-their-life.md) | In an overload, an accepted payment waited for half of its life |
| [batch-loads-before-weighing.md](pool/batch-loads-before-weighing.md) | A leader loaded all that its candidates name before it weighed any |
| [batch-on-large-accounts-expires.md](pool/batch-on-large-accounts-expires.md) | A call demanded its large accounts one at a time |
| [burst-on-parked-item-shuts-out-others.md](pool/burst-on-parked-item-shuts-out-others.md) | A burst of calls on a parked account made a node refuse everybody |
| [calls-on-failing-item-shut-out-others.md](pool/calls-on-failing-item-shut-out-others.md) | Calls on an item that fails to convert made a node refuse everybody |
| [early-resend-expires-others.md](pool/early-resend-expires-others.md) | A resend that ran early made other accepted payments expire |
| [failed-calls-outgrow-memory.md](pool/failed-calls-outgrow-memory.md) | One member's failed calls took every validator past 5 GiB |
| [first-traffic-is-queued.md](pool/first-traffic-is-queued.md) | The first leader under new traffic queued payments |
| [fold-runs-waiting-calls-out-of-order.md](pool/fold-runs-waiting-calls-out-of-order.md) | With over 64 large accounts awaited, calls ran out of order |
| [follower-array-out-of-order.md](pool/follower-array-out-of-order.md) | A follower ran a large array out of order |
| [k05-pool-of-large-calls.md](pool/k05-pool-of-large-calls.md) | A pool full of large calls took a validator past 3 GiB |
| [k119-expiries-on-60-validators.md](pool/k119-expiries-on-60-validators.md) | 340 accepted payments expired on 60 validators |
| [k121-accepted-sleepers.md](pool/k121-accepted-sleepers.md) | An accepted call expires while it sleeps (fixed in part) |
| [k124-accepted-near-expiry.md](pool/k124-accepted-near-expiry.md) | A payment that was accepted with one or two blocks left expired |
| [k126-shares-after-a-restart.md](pool/k126-shares-after-a-restart.md) | A node that restarted in a flood took it for the usual volume (fixed in part) |
| [k139-shares-by-size.md](pool/k139-shares-by-size.md) | A flood of heavy calls delays other members |
| [k140-uneven-waits.md](pool/k140-uneven-waits.md) | In a backlog some payments wait far longer than others |
| [known27-demands-delay-payment.md](pool/known27-demands-delay-payment.md) | Unsigned demands made a payment wait |
| [known37-relay-starts-over.md](pool/known37-relay-starts-over.md) | A follower's relay started over at any 429 |
| [large-calls-delay-other-members.md](pool/large-calls-delay-other-members.md) | One member's flood delayed the others |
| [lasting-overload-expires-accepted.md](pool/lasting-overload-expires-accepted.md) | In a lasting overload, accepted payments expired |
| [late-waking.md](pool/late-waking.md) | A call that waited for a repair expired just after it |
| [near-expiry-flood-keeps-others-out.md](pool/near-expiry-flood-keeps-others-out.md) | After an outage, one member's flood kept a few other members out |
| [new-key-copy-dropped.md](pool/new-key-copy-dropped.md) | A payment that was signed again got 202, and was dropped |
| [one-member-flood.md](pool/one-member-flood.md) | One member's flood shut out the other busy members |
| [outage-in-fold.md](pool/outage-in-fold.md) | After an outage, a quarter of the payments never got in |
| [outage-line.md](pool/outage-line.md) | After an outage, a node could not see what it kept out |
| [price-of-a-fold.md](pool/price-of-a-fold.md) | The first payment on an account in a fold pays to read its entries (open) |
| [queued-counted-as-accepted.md](pool/queued-counted-as-accepted.md) | The pool's totals counted some queued calls as accepted |
| [reservations-ignore-coming-blocks.md](pool/reservations-ignore-coming-blocks.md) | A 202 is given against the present block, whatever the coming ones will hold (open) |
| [several-flooders.md](pool/several-flooders.md) | Several floods kept the other members' payments out |
| [sleepers-overbook.md](pool/sleepers-overbook.md) | Calls on a converting account were accepted without a bound |
| [small-registers-push-out-positions.md](pool/small-registers-push-out-positions.md) | Smaller registers push the positions out of the cache |
| [sudden-overload-expires-accepted.md](pool/sudden-overload-expires-accepted.md) | A sudden overload was accepted, and expired |
| [transfer-between-large-accounts-is-overtaken.md](pool/transfer-between-large-accounts-is-overtaken.md) | A transfer between two large accounts was overtaken |

## Privacy

| File | Bug |
|---|---|
| [full-disk-fused-access-log.md](privacy/full-disk-fused-access-log.md) | After a full disk, the access log joined a good line to a torn one |
| [member-lost-outcomes-with-pruned-blocks.md](privacy/member-lost-outcomes-with-pruned-blocks.md) | A member got no outcome after 16 blocks, on nodes that keep few |
| [old-leaders-copy-slows-mixed-chain.md](privacy/old-leaders-copy-slows-mixed-chain.md) | A copy of an old payment makes a chain of two releases lose blocks |
| [older-payment-ran-again.md](privacy/older-payment-ran-again.md) | A payment from before protocol 6 ran again with another start (L7, L8) |
| [row-of-merges-hid-a-payment.md](privacy/row-of-merges-hid-a-payment.md) | A long row of merges hid an old payment from its payee |
| [stalled-keys-add-revived-a-key.md](privacy/stalled-keys-add-revived-a-key.md) | A stalled `keys add` brought back a key that had been revoked |
| [treasury-showed-foreign-balances.md](privacy/treasury-showed-foreign-balances.md) | The treasury's owner read every balance from its own feed |
| [unseen-change-of-owner.md](privacy/unseen-change-of-owner.md) | An account that changed hands unseen before protocol 6 gave its history away (L68, L69) |

## Recovery

| File | Bug |
|---|---|
| [accept-loss-cannot-pass-lost-blocks.md](recovery/accept-loss-cannot-pass-lost-blocks.md) | Accepting a loss did not get past blocks that were gone |
| [apply-of-old-recovery-exits-0.md](recovery/apply-of-old-recovery-exits-0.md) | `recover apply` with an earlier recovery's file exited with 0 |
| [apply-without-a-quorum.md](recovery/apply-without-a-quorum.md) | `recover apply` succeeded though only two of four could take the recovery |
| [damaged-handovers-look-like-a-loss.md](recovery/damaged-handovers-look-like-a-loss.md) | Damaged handovers made a past recovery look like a loss |
| [draft-ignores-certificate.md](recovery/draft-ignores-certificate.md) | A draft ignored the certificate of a later block |
| [draft-offers-needless-loss.md](recovery/draft-offers-needless-loss.md) | `recover draft` offered a loss that waiting would have avoided |
| [empty-follower-blocks-the-draft.md](recovery/empty-follower-blocks-the-draft.md) | A follower that had lost its disk blocked the draft |
| [expired-runs-after-accepted-loss.md](recovery/expired-runs-after-accepted-loss.md) | After an accepted loss, a payment that had expired ran by itself |
| [fetched-block-time-stops-the-chain.md](recovery/fetched-block-time-stops-the-chain.md) | A stopped chain never resumed after validators fetched a state with another block time |
| [from-snapshot-drops-voted-block.md](recovery/from-snapshot-drops-voted-block.md) | A successor chain dropped a block that a named node held |
| [from-snapshot-ignores-fixed-module.md](recovery/from-snapshot-ignores-fixed-module.md) | `genesis from-snapshot --code` took a fixed module, and converted with the wrong one |
| [given-up-epoch.md](recovery/given-up-epoch.md) | An epoch that a recovery gave up replaced the chain |
| [guide-restore-gaps-every-feed.md](recovery/guide-restore-gaps-every-feed.md) | A restore by the recovery guide took the last payments out of other nodes' feeds |
| [half-led-home-never-halts.md](recovery/half-led-home-never-halts.md) | A new home that heard an old one first neither halted nor joined |
| [halted-old-home-locks-out-its-successor.md](recovery/halted-old-home-locks-out-its-successor.md) | A halted old home locked out the validator that replaced it |
| [invalid-kept-block.md](recovery/invalid-kept-block.md) | A recovery that kept an invalid block stopped the chain for good |
| [k147-given-up-block-in-consensus-storage.md](recovery/k147-given-up-block-in-consensus-storage.md) | A returning validator applied a given-up block from its consensus storage (K147) |
| [k23-unproven-needs-no-word.md](recovery/k23-unproven-needs-no-word.md) | Operators could sign a recovery that was not proven safe without saying so (K23) |
| [k24-join-replaces-live-mark.md](recovery/k24-join-replaces-live-mark.md) | An old home that joined an abandoned quorum replaced the live mark (K24) |
| [k30-loss-of-an-early-release.md](recovery/k30-loss-of-an-early-release.md) | Lost payments ran again after a loss that 0.5.0 or 0.6.0 signed (K30) |
| [k38-waits-for-a-lost-height.md](recovery/k38-waits-for-a-lost-height.md) | A node that learnt of a loss and a later term at once waited for a lost height (K38) |
| [k73-damaged-handovers-raise-no-doubt.md](recovery/k73-damaged-handovers-raise-no-doubt.md) | A home with damaged handovers was not compared with a successor's snapshot (K73) |
| [kept-block-not-spread.md](recovery/kept-block-not-spread.md) | A recovery spread without its kept block |
| [kept-block-runs-expired-payment.md](recovery/kept-block-runs-expired-payment.md) | A kept block ran a payment that had expired (K29) |
| [kept-last-block-of-epoch-called-left-out.md](recovery/kept-last-block-of-epoch-called-left-out.md) | A node halted over an epoch's last block, although a loss had kept it |
| [kept-rival.md](recovery/kept-rival.md) | A loss named too few heights when it kept a block that never became final |
| [known25-protocol-3-unpinned.md](recovery/known25-protocol-3-unpinned.md) | Little held protocol 3 to its behaviour |
| [known26-testimony-memory.md](recovery/known26-testimony-memory.md) | A testimony took many times its blocks in memory |
| [loss-across-a-term.md](recovery/loss-across-a-term.md) | A loss could not be accepted if the lost blocks held a change of roster |
| [misled-follower.md](recovery/misled-follower.md) | A follower that learnt an abandoned epoch waited for ever (K35) |
| [newcomer-follows-first-answer.md](recovery/newcomer-follows-first-answer.md) | A new node or a snapshot followed whichever history answered first |
| [newcomer-keeps-a-replaced-loss.md](recovery/newcomer-keeps-a-replaced-loss.md) | A newcomer that knows a replaced loss neither keeps up nor halts |
| [newcomer-names-the-wrong-obstacle.md](recovery/newcomer-names-the-wrong-obstacle.md) | A newcomer with a mark of another branch named the wrong obstacle |
| [old-home-keeps-halting-its-successor.md](recovery/old-home-keeps-halting-its-successor.md) | An old home kept halting the validator that replaced it |
| [one-stale-upstream-halts-empty-follower.md](recovery/one-stale-upstream-halts-empty-follower.md) | One upstream node that missed a loss halts an empty follower |
| [passing-errors-taken-for-answers.md](recovery/passing-errors-taken-for-answers.md) | Two passing errors were said to be taken for answers (no fault) |
| [recovery-from-backup-before-move-forks.md](recovery/recovery-from-backup-before-move-forks.md) | A recovery gave a second mark to a backup from before a move (K16) |
| [recovery-on-identical-machine-forks.md](recovery/recovery-on-identical-machine-forks.md) | A recovery gave a second mark to a cloned machine (K16) |
| [recovery-past-roster-change.md](recovery/recovery-past-roster-change.md) | A recovery dropped the next roster's blocks, and said that nothing was lost |
| [redraft-calls-unproven-end-safe.md](recovery/redraft-calls-unproven-end-safe.md) | A second draft called an end safe that the first could not prove |
| [refused-recovery-halts-all.md](recovery/refused-recovery-halts-all.md) | A refused recovery halted every validator |
| [relay-after-accepted-loss.md](recovery/relay-after-accepted-loss.md) | A follower relayed an expired payment after an accepted loss |
| [remade-never-level.md](recovery/remade-never-level.md) | Homes at different blocks before a lost change of roster never got level |
| [restore-wipes-rival-history.md](recovery/restore-wipes-rival-history.md) | A restore destroyed the only copy of final blocks |
| [restore-without-state-forgets-height.md](recovery/restore-without-state-forgets-height.md) | A home without its state forgot how far it had come |
| [restored-last-block-never-resumes.md](recovery/restored-last-block-never-resumes.md) | The chain did not go on from a last block that only a snapshot brought back |
| [restored-peers-make-holder-erase.md](recovery/restored-peers-make-holder-erase.md) | The only holder of some blocks erased them on its peers' word |
| [rival-draft-strands-validator.md](recovery/rival-draft-strands-validator.md) | A validator that took a rival draft never came back |
| [same-recovery-twice.md](recovery/same-recovery-twice.md) | Two recoveries from the same backups signed alike |
| [second-recovery-drops-kept-block.md](recovery/second-recovery-drops-kept-block.md) | A second recovery dropped the block that the first one kept |
| [serves-below-kept-block.md](recovery/serves-below-kept-block.md) | After an accepted loss, nodes served before the kept block had run again |
| [slow-clocks-unvoid.md](recovery/slow-clocks-unvoid.md) | With two slow clocks of four, a lost payment was not void |
| [snapshot-save-closes-last-survivor.md](recovery/snapshot-save-closes-last-survivor.md) | Saving a snapshot halted a last survivor that had a damaged block |
| [stale-recovery-strands-its-taker.md](recovery/stale-recovery-strands-its-taker.md) | A validator that alone took a recovery stayed out for good |
| [state-put-aside.md](recovery/state-put-aside.md) | Validators put their states aside for one that was lost |
| [successor-beside-restored-home.md](recovery/successor-beside-restored-home.md) | `genesis from-snapshot` took a given-up snapshot beside a restored home |
| [successor-drops-decisions.md](recovery/successor-drops-decisions.md) | A successor chain dropped the operators' holds without a word |
| [successor-from-given-up-branch.md](recovery/successor-from-given-up-branch.md) | A successor was founded on a branch that a recovery gave up |
| [two-false-words-prove-no-loss.md](recovery/two-false-words-prove-no-loss.md) | After two false words a recovery said that nothing was lost |
| [unsealed-download.md](recovery/unsealed-download.md) | A damaged node took a past recovery for a second history |
| [untagged-payments-slow-a-rolling-update.md](recovery/untagged-payments-slow-a-rolling-update.md) | One member's untagged payments slow the chain in a rolling update |
| [void-comes-back.md](recovery/void-comes-back.md) | A later outage made new payments void |
| [void-depended-on-clocks.md](recovery/void-depended-on-clocks.md) | After an accepted loss, wrong clocks let a payment run twice |
| [waits-for-lost-tip.md](recovery/waits-for-lost-tip.md) | A node kept waiting for a tip that a loss had given up |

## Restarts

| File | Bug |
|---|---|
| [aged-0.5-homes.md](restarts/aged-0.5-homes.md) | Original homes of 0.5.0 counted as old images |
| [backup-started-by-0.5.md](restarts/backup-started-by-0.5.md) | Backups that 0.5.0 had started testified as intact |
| [backups-from-before-growth-fork.md](restarts/backups-from-before-growth-fork.md) | Founders put back to before a growth forked the chain |
| [client-cannot-stop-vouch-after-new-term.md](restarts/client-cannot-stop-vouch-after-new-term.md) | A checkpoint from a later term stopped no false word (open in part) |
| [client-cannot-stop-vouch.md](restarts/client-cannot-stop-vouch.md) | No client could stop a false word |
| [cure-counts-founders-clocks.md](restarts/cure-counts-founders-clocks.md) | In a smaller roster, one slow clock made a validator discard its vote record |
| [damaged-joins-stop-recovery.md](restarts/damaged-joins-stop-recovery.md) | Damaged join numbers on every validator stopped even a recovery |
| [damaged-votes-block-every-word.md](restarts/damaged-votes-block-every-word.md) | One damaged vote journal blocked every word, and a recovery |
| [doubted-for-good.md](restarts/doubted-for-good.md) | A moved home stayed a copy if the change of roster lapsed |
| [follower-cannot-stop-vouch-after-recovery.md](restarts/follower-cannot-stop-vouch-after-recovery.md) | A follower could not stop a word for a backup from before a recovery |
| [founded-twice.md](restarts/founded-twice.md) | Founders that are all made again found the chain anew |
| [founder-joined-again.md](restarts/founder-joined-again.md) | A founder that joined again passed as an original |
| [hot-backup-passes-as-original.md](restarts/hot-backup-passes-as-original.md) | A backup of a running home passed as an original |
| [hot-backups-stop-the-chain.md](restarts/hot-backups-stop-the-chain.md) | Two restored hot backups stopped the chain (also K69, K7) |
| [interrupted-vouch-leaves-its-word.md](restarts/interrupted-vouch-leaves-its-word.md) | An interrupted `node vouch` left its word for the next home (K20) |
| [join-twice-never-starts.md](restarts/join-twice-never-starts.md) | Joining twice kept a new chain from starting |
| [joined-again-from-safe.md](restarts/joined-again-from-safe.md) | A newcomer that joined again from its untouched keys forked the chain |
| [k146-votes-before-catching-up.md](restarts/k146-votes-before-catching-up.md) | A restored validator voted before it had the latest blocks (K146) |
| [k18-restart-forgets-a-claim.md](restarts/k18-restart-forgets-a-claim.md) | A restart forgot a client's checkpoint from a later term (K18) |
| [k25-peers-without-marks.md](restarts/k25-peers-without-marks.md) | Peers of 0.6.0 counted without a mark (K25) |
| [k26-memory-folder.md](restarts/k26-memory-folder.md) | The memory folder could be on a disk, or be taken by another user (K26, K9) |
| [k77-witness-and-validator-trust-anybody.md](restarts/k77-witness-and-validator-trust-anybody.md) | A validator trusted any witness, and a witness served anybody (K77, K3) |
| [known10-disk-images-revert.md](restarts/known10-disk-images-revert.md) | A quorum of disk images reverted a payment |
| [known11-cut-record-passes-as-intact.md](restarts/known11-cut-record-passes-as-intact.md) | A vote record that was cut short testified as intact |
| [known11-two-flipped-bits-fork.md](restarts/known11-two-flipped-bits-fork.md) | A flipped bit in each of two vote records reverted a payment |
| [known30-missed-founding.md](restarts/known30-missed-founding.md) | A validator that misses the founding cannot stand in for one that stops |
| [last-block-without-its-seal.md](restarts/last-block-without-its-seal.md) | The only validator with the state could not offer it |
| [left-behind-homes.md](restarts/left-behind-homes.md) | Homes that were left behind reverted a payment |
| [move-back-needs-no-release.md](restarts/move-back-needs-no-release.md) | After a move back, `node vouch` asked for no release |
| [no-birth-time-backup-forks.md](restarts/no-birth-time-backup-forks.md) | Without creation times, a backup passed as an original |
| [old-blocks-discard-records.md](restarts/old-blocks-discard-records.md) | Old blocks made failing validators discard their vote records |
| [old-home-poisons-memory.md](restarts/old-home-poisons-memory.md) | Starting a given-up home cost the live home its vote record |
| [old-recovery-releases-backups.md](restarts/old-recovery-releases-backups.md) | An old recovery let copied homes fork the chain |
| [power-cut-after-first-vote-denies-loss.md](restarts/power-cut-after-first-vote-denies-loss.md) | A power cut after a joiner's first vote hid the gap in its record (K22) |
| [release-erases-successors-mark.md](restarts/release-erases-successors-mark.md) | `node release` on a home left behind erased its successor's mark |
| [release-succeeds-without-erasing.md](restarts/release-succeeds-without-erasing.md) | `node release` succeeded in the wrong memory folder |
| [released-home-takes-its-receipt.md](restarts/released-home-takes-its-receipt.md) | A released home took its own receipt |
| [remade-home-releases-backups.md](restarts/remade-home-releases-backups.md) | A home that was made again released a quorum of backups |
| [restart-makes-backup-intact.md](restarts/restart-makes-backup-intact.md) | A restart turned a backup into an intact vote record |
| [rollback-makes-copies.md](restarts/rollback-makes-copies.md) | Going back to 0.5.0 and forward again made copies of all homes |
| [silent-upstream-hides-follower-from-vouch.md](restarts/silent-upstream-hides-follower-from-vouch.md) | One silent upstream node kept a follower from stopping a false word |
| [silent-witness-stops-serving.md](restarts/silent-witness-stops-serving.md) | A validator refuses clients while its witness is down (open) |
| [superseded-process-refills-witness.md](restarts/superseded-process-refills-witness.md) | A replaced process refilled a rebooted witness, and forked the chain |
| [true-word-refused-in-passing.md](restarts/true-word-refused-in-passing.md) | `node vouch` refused a true word while the node applied its last block |
| [unreachable-witnesses-called-lost-marks.md](restarts/unreachable-witnesses-called-lost-marks.md) | Unreachable witnesses were reported as lost marks (K41) |
| [unseen-vote.md](restarts/unseen-vote.md) | A restored disk contradicted a vote that nobody saw |
| [updated-witness-refuses-its-validator.md](restarts/updated-witness-refuses-its-validator.md) | An updated witness refused its validator, and called itself ready |
| [voting-after-panic.md](restarts/voting-after-panic.md) | A validator said that it voted after consensus had panicked |
| [vouch-overrules-a-joiners-mark.md](restarts/vouch-overrules-a-joiners-mark.md) | A word made a rejoined backup's record intact (K21) |
| [vouch-past-a-follower.md](restarts/vouch-past-a-follower.md) | `vouch` succeeded for images while a follower held later blocks |
| [wait-ends-with-its-term.md](restarts/wait-ends-with-its-term.md) | A restored validator served an old block as it entered the next epoch |
| [witness-image-costs-running-validator-its-mark.md](restarts/witness-image-costs-running-validator-its-mark.md) | A witness that boots an older image costs its validator the mark |
| [word-forgets-the-floor.md](restarts/word-forgets-the-floor.md) | A truthful word dropped a joined validator's floor |
| [word-needs-shared-memory.md](restarts/word-needs-shared-memory.md) | `node vouch` failed unless it shared the memory folder of its node |
| [word-passes-to-restored-backup.md](restarts/word-passes-to-restored-backup.md) | A true word passed to a backup that was restored later |
| [word-waits-for-a-stopped-home.md](restarts/word-waits-for-a-stopped-home.md) | A word waited for a stopped home while it became untrue |

## Runbook

| File | Bug |
|---|---|
| [approvals-sent-once.md](runbook/approvals-sent-once.md) | `upgrade run` sent each approval once |
| [audit-snapshot-missing-in-silence.md](runbook/audit-snapshot-missing-in-silence.md) | A snapshot for an audit was missing in silence (L47) |
| [backup-deleted-before-its-successor.md](runbook/backup-deleted-before-its-successor.md) | `upgrade run` deleted what it could not replace |
| [cancel-guesses-the-change.md](runbook/cancel-guesses-the-change.md) | A bare `upgrade cancel` withdrew another change |
| [inputs-that-the-folder-still-missed.md](runbook/inputs-that-the-folder-still-missed.md) | Seven gaps in the fixes to `upgrade run` and to the archive's base |
| [left-open.md](runbook/left-open.md) | Three rows that stay open (L48, L57, L58) |
| [older-command-blames-the-node.md](runbook/older-command-blames-the-node.md) | An older command blamed the node |
| [passed-after-a-no-go.md](runbook/passed-after-a-no-go.md) | `upgrade run` said `PASSED` after a no-go (L61) |
| [raise-changes-a-decided-upgrade.md](runbook/raise-changes-a-decided-upgrade.md) | A raise changed the rules of an upgrade that was decided (B7) |
| [raise-waits-for-ever-or-stops-payments.md](runbook/raise-waits-for-ever-or-stops-payments.md) | The raise waited for ever, or stopped payments unasked (L10, L24) |
| [rollback-fails-its-audit.md](runbook/rollback-fails-its-audit.md) | A rollback failed its audit |
| [rollback-is-forgotten.md](runbook/rollback-is-forgotten.md) | `upgrade run` forgot a rollback, and enacted the module again |
| [steps-outlive-their-inputs.md](runbook/steps-outlive-their-inputs.md) | `upgrade run` kept steps whose inputs had changed |
| [time-ignores-pending-block-time.md](runbook/time-ignores-pending-block-time.md) | `upgrade run --at` ignored a pending block time |

## Storage

| File | Bug |
|---|---|
| [abandoned-archive-erases-live-home.md](storage/abandoned-archive-erases-live-home.md) | A restore erased a live home before it refused an abandoned archive |
| [archive-copies-damage.md](storage/archive-copies-damage.md) | A follower archived a damaged state in silence |
| [archive-damage-halts-follower.md](storage/archive-damage-halts-follower.md) | A read of a damaged archive halted its follower |
| [archive-disk-unmounted.md](storage/archive-disk-unmounted.md) | A follower archived beneath a mount point |
| [archive-restore-fails-after-roster-change.md](storage/archive-restore-fails-after-roster-change.md) | A restore ran no archived block if validators had changed after the archive's end |
| [archive-restore-stops-before-roster-change.md](storage/archive-restore-stops-before-roster-change.md) | A restore failed on an archive that began just before a change of validators |
| [archive-serves-lost-branch.md](storage/archive-serves-lost-branch.md) | An archive served blocks that a recovery had given up |
| [archive-skips-after-damaged-block.md](storage/archive-skips-after-damaged-block.md) | One damaged block kept the rest of its file from the archive |
| [archive-skips-blocks-between-gaps.md](storage/archive-skips-blocks-between-gaps.md) | The archive never fetched the blocks between two gaps of its upstream |
| [archive-stops-at-lost-found.md](storage/archive-stops-at-lost-found.md) | `lost+found` stopped an archive |
| [archive-stuck-after-loss.md](storage/archive-stuck-after-loss.md) | Moving abandoned files away did not restart the archive |
| [archive-unusable-after-next-upgrade.md](storage/archive-unusable-after-next-upgrade.md) | An archive could not be audited after the next upgrade |
| [archived-feed-times-out.md](storage/archived-feed-times-out.md) | A quiet stretch of the archived feed could not be read |
| [audit-archive-tears-history-archive.md](storage/audit-archive-tears-history-archive.md) | A new history archive began with an old migration and a lasting gap |
| [bad-sector-halts-for-good.md](storage/bad-sector-halts-for-good.md) | One unreadable sector halted a validator for good |
| [cannot-stage-reports-ready.md](storage/cannot-stage-reports-ready.md) | Validators that could not stage reported ready, and all halted at H |
| [cells-lost-before-checkpoint.md](storage/cells-lost-before-checkpoint.md) | A killed node with an index could not open its state |
| [cut-in-short-cut-erases-history.md](storage/cut-in-short-cut-erases-history.md) | Losing the links during the short cut erased a validator's history |
| [damaged-block-gaps-archive.md](storage/damaged-block-gaps-archive.md) | A flipped bit left a gap in the archive |
| [emptied-bucket-passes-check.md](storage/emptied-bucket-passes-check.md) | An archive that had lost every file of blocks began again in silence |
| [failed-writeback-then-reboot.md](storage/failed-writeback-then-reboot.md) | A failed write, already mended, stops the chain at the next reboot |
| [failed-writes-end-the-process.md](storage/failed-writes-end-the-process.md) | Writes that failed for a few seconds ended the node's process |
| [filled-gap-stays-pruned.md](storage/filled-gap-stays-pruned.md) | A follower denied blocks that its archive had |
| [founding-on-damaged-genesis.md](storage/founding-on-damaged-genesis.md) | The ceremony founded a chain on a damaged genesis folder |
| [fresh-snapshot-fails-archive-restore.md](storage/fresh-snapshot-fails-archive-restore.md) | A recent snapshot failed a restore from the archive |
| [full-archiver-never-resumes.md](storage/full-archiver-never-resumes.md) | A follower waited for room that only it could make |
| [gap-fills-disk.md](storage/gap-fills-disk.md) | Blocks fetched beside a state could leave it no room |
| [k11-heavy-block-swept-in-memory.md](storage/k11-heavy-block-swept-in-memory.md) | A kept block's sweep was held in memory (K11) |
| [k63-archive-lacks-correction.md](storage/k63-archive-lacks-correction.md) | A migration's archive lacked its correction's blocks (K63) |
| [k72-making-room-copies-links.md](storage/k72-making-room-copies-links.md) | A sync that was short of room copied hard-linked files (K72) |
| [killed-archive-restore-is-refused.md](storage/killed-archive-restore-is-refused.md) | A killed `restore --archive` could not be run again |
| [known13-kill-in-short-cut.md](storage/known13-kill-in-short-cut.md) | A kill during the state-sync short cut erased a validator's history |
| [known29-damaged-blocks-on-all.md](storage/known29-damaged-blocks-on-all.md) | With recent blocks damaged on all validators, no recovery could start |
| [later-gap-fails-earlier-audit.md](storage/later-gap-fails-earlier-audit.md) | A later gap made the audit of a sound upgrade fail |
| [loss-takes-kept-blocks-out-of-archive.md](storage/loss-takes-kept-blocks-out-of-archive.md) | Kept blocks left the archive with abandoned ones |
| [lost-chain-file-is-never-rewritten.md](storage/lost-chain-file-is-never-rewritten.md) | A lost chain file made a whole archive unrestorable |
| [new-index-fills-ready-disks.md](storage/new-index-fills-ready-disks.md) | Disks that passed every check filled in a migration |
| [nightly-backup-outgrows-disk.md](storage/nightly-backup-outgrows-disk.md) | Incremental backups grew until they could not be restored |
| [old-backup-tears-archive.md](storage/old-backup-tears-archive.md) | Restoring a backup from before the archive made its check fail for good |
| [old-history-damage-wipes-node.md](storage/old-history-damage-wipes-node.md) | Damage to old blocks erased the whole node, or halted it for good |
| [outdated-latest-manifest.md](storage/outdated-latest-manifest.md) | A power cut could bring back a commit whose segment was gone |
| [replaced-disk-gaps-archive.md](storage/replaced-disk-gaps-archive.md) | A new disk left a gap in the archive |
| [restore-archive-keeps-damage.md](storage/restore-archive-keeps-damage.md) | A restore from an archive said "Restored", and kept a damaged state |
| [restore-archive-stops-short.md](storage/restore-archive-stops-short.md) | A restore did not run the blocks that it had just archived |
| [restore-archives-abandoned-blocks.md](storage/restore-archives-abandoned-blocks.md) | A restore archived abandoned blocks |
| [restore-disarms-unmount-guard.md](storage/restore-disarms-unmount-guard.md) | Seeding a follower hid that its archive's disk had gone |
| [restore-erases-unarchived-blocks.md](storage/restore-erases-unarchived-blocks.md) | A restore erased blocks that the archive lacked |
| [restore-leaves-archive-gap.md](storage/restore-leaves-archive-gap.md) | A restore left a gap that upstream could fill |
| [restore-links-backup.md](storage/restore-links-backup.md) | A restored node shared its files with its backup |
| [restore-lists-per-height.md](storage/restore-lists-per-height.md) | A restore of a damaged follower listed its archive once for every height |
| [resumed-save-keeps-damage.md](storage/resumed-save-keeps-damage.md) | A resumed `snapshot save` kept damaged pages |
| [roster-change-keeps-archive-gap-open.md](storage/roster-change-keeps-archive-gap-open.md) | After a change of validators, a gap in the archive stayed though a peer had its blocks |
| [rotten-staged-bit-halts-again.md](storage/rotten-staged-bit-halts-again.md) | One flipped bit in a staged file halted a validator at every start |
| [smaller-roster-damage-never-heals.md](storage/smaller-roster-damage-never-heals.md) | A damaged validator never healed once the roster was smaller than the founders' quorum |
| [snapshot-without-its-bodies-passes.md](storage/snapshot-without-its-bodies-passes.md) | A snapshot passed its check without its file of bodies |
| [staged-damage.md](storage/staged-damage.md) | Touching staged files just before a block overran the budget |
| [staged-file-lost-wipes-node.md](storage/staged-file-lost-wipes-node.md) | A lost staged file made a validator erase its state and history |
| [sync-keeps-old-state-open.md](storage/sync-keeps-old-state-open.md) | State sync kept the discarded state open, and filled the disk |
| [sync-starts-over.md](storage/sync-starts-over.md) | A slow state sync started from nothing, again and again |
| [sync-that-never-ends.md](storage/sync-that-never-ends.md) | A node downloaded the state again and again |
| [sync-while-warming-halts.md](storage/sync-while-warming-halts.md) | A state sync that began while the node warmed its caches halted it |
| [used-ledger-fills-ready-disks.md](storage/used-ledger-fills-ready-disks.md) | A ledger that had been in use filled disks that were ready |
| [young-archive-fails-restore.md](storage/young-archive-fails-restore.md) | A restore refused an archive that had no blocks yet |
| [young-archive-fills-mount-point.md](storage/young-archive-fills-mount-point.md) | A young archive was written beneath its mount point |
| [archive-behind-changed-link.md](storage/archive-behind-changed-link.md) | Behind a changed link, the archive was written to the old disk |
| [last-blocks-stay-out-of-archive.md](storage/last-blocks-stay-out-of-archive.md) | A stopped chain's last blocks never reached the history archive |
| [unused-pages-taken-back.md](storage/unused-pages-taken-back.md) | A commit took back pages that were damaged while no commit used them |

## Sweep

| File | Bug |
|---|---|
| [b1-chunk-depends-on-moves.md](sweep/b1-chunk-depends-on-moves.md) | A chunk's validity depended on the moves that reached it |
| [b2-one-item-a-block.md](sweep/b2-one-item-a-block.md) | At the least block weight, some sweeps took one item a block |
| [b3-pause-drops-staged-work.md](sweep/b3-pause-drops-staged-work.md) | A pause or a new block time threw all staged work away |
| [b4-reported-work-taken-back.md](sweep/b4-reported-work-taken-back.md) | A call could take back staged work that a validator had reported |
| [huge-block-weight-kills-every-validator.md](sweep/huge-block-weight-kills-every-validator.md) | A huge block weight stopped the chain for good |
| [l65-saved-items-after-restart.md](sweep/l65-saved-items-after-restart.md) | `saved_items` was lower after a restart (no bug found) |
| [staged-sweep-fills-followers-disk.md](sweep/staged-sweep-fills-followers-disk.md) | One block rewrote a whole ledger, and filled a follower's disk |
