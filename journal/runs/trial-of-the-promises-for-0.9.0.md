# A trial of the promises for 0.9.0

A model that wrote none of the code recorded what clients sent and got while nodes failed, and checked the record against the promises.
It found no lost final payment, wrong answer or divergence. One validator halted once on a full disk, and **that is not traced**.

The trial had about four cores of a machine whose load reached 280. So it says nothing about time.

## The promises, and how each was judged

The runs extend [the last trial](trial-of-saved-staging-and-the-splice.md): four validators with witnesses, two followers, blocks of 600 ms, and 20,000 or 40,000 accounts with a few large ones.
A checker with its own copy of Marrow's rules replays the feed.

| Promise | Judged by |
|---|---|
| A final payment is never lost or reverted | Every final answer against the feed. At the end, each node's own results of every block that it has |
| All nodes have one state | Every node's header at every height |
| Only the authorized module runs, from its height | Each block's code hash |
| A read is right, or can be retried | Reads, proofs, statements and searches against the checker's books, and each refusal's cause |
| The result equals an offline migration | `verify`, an export after each upgrade, and the counters |
| Every block keeps its budget | **Not judged.** In the first five runs, 393 of 9,656 timings were over it on the starved cores |
| A returning node catches up before it answers | The heights of its first answers |
| Each call under a payment id runs once, and a copy gets the first outcome | The feed, the id's record at its height, and `/v1/outcome` for copies that were never sent |
| Other calls under a used id are refused | Three ids in ten had two rival lists of calls |
| A 202 is a reservation in one validator's memory | Each accepted call that never ran must trace to a stated cause. 1,130 were at a node that was then stopped |
| The trial stops a wrong module | [A separate run](#slow-validators-and-the-shadow-run) |

These were new:

- **Payment ids.** Envelopes had 1 to 1,024 calls. Most were signed several times, and sent twice in one request, to several nodes at once, and again after restarts. Four members used the same names.
- **Kills at commits.** Twenty times, several nodes or all were killed or lost power, aimed at the 20 ms after a block's write or its announcement, just after bursts of payment ids.
- **Small tile caches.** Three or four nodes read a mock of the free memory, which changed every 5 s between 300 kB and 9 GB. Each dropped its tiles 5 to 18 times, in the five runs that report it. By the code, low memory also keeps a fold's staged entries out of the cache.
- **Broken syncs.** Three times, a validator with an empty disk started while two of its peers were killed.

## The runs

| Seed | Build | Upgrades | Blocks | Calls | Payment ids | Result |
|---|---|---|---|---|---|---|
| 9401 | Before the version was raised | To v4 | 308 | 28,170 | 1,937 | Failed on the first rule below. Its record passes the corrected rule |
| 9402 | The same | To v4 | 444 | 15,724 | 1,206 | Ran out of time before `verify` ended. Its record failed on the second and third |
| 9403 | From 0.8.0 to the same, in a migration | To v4 | 413 | 22,796 | 1,236 | Failed on the second |
| 9404 | Before the version was raised | To v3 | 217 | 24,098 | 1,322 | Held |
| 9405 | 0.9.0 | To v4 | 244 | 20,578 | 1,608 | Held |
| 9406 | 0.9.0 with its last fix, 9745b372 | To v4 | 237 | 26,621 | 1,663 | Held |

`verify` passed in all but 9402. After that run, the script left out v4 if the machine had been too slow until then.
The failures were errors of the test. The tester changed it as follows, and [a second reader](../changed-tests/for-0.9.0.md) has read its list.

1. `/v1/outcome` gave `unknown` for an expired call, on a node that had fetched its state and lacked some of the 100 blocks before the expiry. The manual now allows that. The checker excuses it only if that node had a new disk and refused such a block as pruned.
2. Twice in 3,618 questions, a copy under a used payment id was `unknown`. Its `starts` was two blocks ahead of that node, and a record speaks for no envelope before its life. The manual does not say so. The client now waits for that height.
3. The recorder began 11 blocks behind the chain, so 28 right answers of its first second looked early or late. The blocks' stamps show that. It now sends nothing until it has caught up.

The checker caught five errors that were planted in the record of 9405: a second run under an id, a forgotten record, a false digest, a copy with another outcome, and a missing result.

## Slow validators and the shadow run

`marrow-v2-mint` differs only in a transfer of 4242, so only the shadow run can find it. Each round had one such transfer on 300,000 accounts. Slow validators were paused for four fifths of the time.

| Round | Objected, of 4 | The upgrade |
|---|---|---|
| One slow | 3 | Lapsed |
| Two slow | 2 | Lapsed |
| One slow, and the others restart after the finding | 3 | Lapsed |
| One slow, and another is down during the transfer | 2 | Lapsed |
| One slow, and a finder dies | 3 | Lapsed |
| No such transfer | 0 | Was enacted |

The slow ones never objected, and ended as ready. So two rounds had no objection to spare. With two slow and a third down, one objection would not stop the module, as [the manual's limits](../../docs/upgrade/trial.md#limits) imply. That was not run.

## The outside scripts

Of the 221 scripts that show earlier bugs, 119 ran, and 107 held at once. Only `comparison-fills-ready-disks` also ran with the last fix.

| Section | Scripts | Ran | Held at once | Controls that ran, and held |
|---|---|---|---|---|
| Wrong in 0.8.0 | 13 | 13 | 11 | 12, 11 |
| Forks | 18 | 18 | 18 | 4, 4 |
| Books | 23 | 23 | 17 | None |
| History | 14 | 14 | 13 | None |
| Upgrades | 17 | 17 | 16 | None |
| Access | 6 | 6 | 5 | None |
| Halts | 11 | 7 | 7 | None |
| Fixed earlier | 89 | 21, on losses and wrong answers | 20 | None |
| Setups, budget, probes, and those that judge time | 30 | 0 | | |

| Script | Result | Cause |
|---|---|---|
| `comparison-fills-ready-disks` | **Broken in 1 of 4 runs** | [Probably a new bug](#a-fast-sweep-filled-a-tight-disk). Its control was void, since the upgrade lapsed on the busy machine |
| `gap-on-one-of-two-stalls-mirror` | Broken | A listed known issue |
| `keys-ignore-checkpoint`, `statement-denies-new-account`, `half-made-index-never-opens` | Void | Outdated: they copy the witnesses' memory folder, and a copy now holds no mark. With a link in its place, they held |
| `missed-repair-passes-as-tried` | Void | Outdated: validators now object to its faulty repair |
| `feed-cursor-names-foreign-accounts` | Void | Outdated: `propose` refuses its module, which fails `runtime check`. Not adapted |
| `staged-file-lost-wipes-node` | Void | Outdated: it reads an earlier format of the manifest. Not adapted |
| `hsm-session-never-reopened`, `python-gives-up-behind-a-balancer` | Void | A package was missing. With it, they held |
| `number-pays-another-member` | Void | The busy machine: its notice of 19 blocks lapsed. It held in a second run |
| `full-archiver-never-resumes` | Void | Probably the busy machine: its disk had not filled after 100 s. Not run again |

## A fast sweep filled a tight disk

The ledger has 3 million accounts in 256 MB, and the upgrade has `--unsafe-skip-trial`. Two validators have 205 MB free. `node ready` passes them, since it asks for 147 MiB and the records' growth. They lack the 600 MB to spare that the manual asks for.

| The migration took | Least free | Halts |
|---|---|---|
| 85 blocks | 128 MB | 0 |
| 14 blocks | 105 MB | 0 |
| 11 blocks, with the last fix | 67 MB | 0 |
| 8 blocks | 0 | One validator, after block H + 3, with "No space left on device" |

The chain went on, and the migration finished. The faster the sweep, the less was left, and the sweep is fast when the machine is idle.
The guess is that a fast sweep writes its new files before the old ones are freed, and so needs more than `node ready` asks for. That the comparison of owners keeps the old state, as in 0.8.0, fits less well: the slow runs would then have filled the disk too.
It was not run with a trial that finished, with the manual's spare space, or on an earlier build.

## Not tried

- Staged headers beyond the cache, which alone make stretches lag by 32 blocks. That takes over 512 MiB of them.
- A Byzantine leader that puts one payment id twice into a block. All validators were honest.
- Parked items, repairs, returns, changes of roster and more than four validators, in the recorded runs.
