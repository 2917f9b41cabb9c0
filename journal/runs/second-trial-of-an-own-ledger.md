# A second trial of a ledger of one's own

The question: can a newcomer found a real network on their own ledger, and upgrade it, with under half of the commands and edits that 0.8.0 took?
**An upgrade now takes under half. The founding does not.** Nothing was lost, and no answer was wrong.

The tester is a model, and read only the README, the manual and the help. The machine was overloaded, so no time is reported.

## The network

Four operators held the ceremony on one machine, each with a remote witness and TLS. A follower kept statements. Blocks came every second, with 30 blocks' notice.
The module came from `runtime new --from none`. The CSV had 300 accounts in three currencies, with semicolons, banks' names for owners, and amounts such as `6'689'356.01`.

## What held

| Tried | Result |
|---|---|
| Import with a map | Windows-1252 was refused with its cause. As UTF-8 the file passed, with the right totals |
| Founding, by the manual | No command failed, and no `config.toml` was edited |
| A provisional upgrade with offline signatures, and 27 SIGKILLs in all steps but the eighth | `PASSED`, with one motion. All 2,139 calls of `load` were final, and its 713 reads were right |
| A second upgrade, killed three times in step 8 and once in the migration | `PASSED`. All 2,235 calls were final, and 745 reads were right |
| A confirmation that took the second upgrade's sequence number | The run stopped and said why. The next one drafted again, and named the stale approval |
| A conversion that is wrong for one account | Stopped at step 3, and named the account |
| A deleted rule | Stopped at step 2. `upgrade propose` refused it too |
| A conversion that is wrong for a balance which arises only after step 7 | All four validators objected, and the run stopped at step 9 |
| `approve --against` the new module, or `--code` with another | Both refused |
| A statement across both upgrades | Its closing balance equalled the query's |
| The access log | It had a member's three refusals, a missing token, downloads of the state, approvals and uploads. The fingerprint matched OpenSSL's, and the token was in no file |
| The grouped help | Every command that was needed stood under the expected heading |

One planted mistake passed a later rehearsal. That was the tester's error: it depended on a balance that payments had changed since.

## The count

| Task | 0.8.0 | Now | Share |
|---|---|---|---|
| Found the network | 44: 24 commands, 15 of `openssl`, 5 edited configs | 31: 24 commands, 7 of `keys certify`, no edit | 70% |
| A provisional upgrade with offline keys | 13 | 4: `upgrade run` and 3 of `approve` | 31% |
| Both | 57 | 35 | 61% |

The 24 are four cards, the charter, four witnesses' homes, four validators' homes, the follower's home, nine starts and one `node ready`. The earlier trial does not list its commands, and is read here as counting `openssl` apart from its 24.
Building the module takes two more commands, and confirming it three. The import took `iconv`, a map and two tries, where 0.8.0 took eight refusals and a rewritten file.

The founding cannot reach half by this route, since each operator needs a card, a certificate, two homes and two starts. Those alone are 24.

## What broke

1. **`upgrade run` and `upgrade propose` draft a motion while another upgrade is pending, with no warning.** Once a quorum has signed, it is `decided ... but not carried out: an upgrade at height 592 is pending`. The draft was seen four times, and signed once. `upgrade call` does warn of a motion that would have no effect.
2. **The offline signer reads `with a way back` for a module that has none.** For the same two modules, `runtime check --against` prints `with no way back`, and `upgrade approve --against` prints `with a way back`. So does step 4 of the run, after step 2 has said the opposite.
3. **The guide's upgrade takes the way back from the next one.** It stores `blocked` and does not export it, so the next `--provisional` run stops at step 3. Nothing said so beforehand. The guide now does.
4. **After a no-go, the run says `the motion stands, and the chain goes on with it`,** though no validator is ready and the upgrade will lapse. It does not name `upgrade cancel`, as `upgrade status` does. The validators' objection is cut in mid-word, at `is 1 in t`. Seen once.
5. Step 7 says `A repair is tried only on the parked items` of an ordinary upgrade, until the first trial begins.
6. The run prints `decide by height 143`, and the offline `approve` prints `decide by height 172, and at least the notice period before 173`, without the period. The trial of 0.8.0 found this too.
7. The report lists stops by step and not by time, and does not say which module each was about. An auditor sees `STOPPED` under the hash of the module that passed.

## What was fixed

| Bug | Fix |
|---|---|
| 1 | A draft of an upgrade gets the same warning as a call that would have no effect. It is not refused, since the pending one may end before the signatures are in |
| 2 | The signer's check skipped the comparison of exported fields unless the motion was provisional. That is now part of the one review that every command runs, so a final upgrade to a module with an inverse compiles both modules once more |
| 3 | The guide exports the field, and its test makes a provisional upgrade possible after it |
| 4 | A stop in step 7 says when the upgrade starts or lapses, and names `upgrade cancel`. A long objection now ends after a whole word, with `…`. The chain takes only 200 bytes of it |
| 6 | The drafter writes its deadline into the proposal as `decide_by`, which no approval covers. An earlier expiry would have needed no new field, but a repair or a new block time can shorten the notice after the draft |
| 5 | The verdict cannot tell a repair from another upgrade, so repairs moved from its facts to its advice, which step 7 does not print |
| 7 | Each stop records its module. Those of earlier modules come first, by time, under their own hashes |

## Not tried

A fold, a return, a repair, `--at`, an audit from an archive, faults of nodes, a withdrawn certificate, the rotation of the access log, and more than one machine.
