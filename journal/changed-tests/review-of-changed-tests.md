# Review of changed tests

A model that wrote none of the code or tests read every removed or changed line of a test since 0.5.0, and the older changes that followed a failure.
It asked of each whether the test is as strict as before.

## Looser since 0.5.0, and tightened

Every tightened test passes with no change to the product.

| Test | What it had lost | Now |
|---|---|---|
| The commands of `docs/disaster-recovery.md` | The backup's refusal could be exit code 4, which any node that is starting gives | It must be 3, name the backup's height, and write nothing |
| The same | It lost two disks of four, not three | Both are run. With three, the old demand of success without `--accept-loss` was wrong: the three could have made a block final alone. It must refuse, name the heights, and then carry every row over |
| The two floods in `serving.rs` | Blocks were 50 times as heavy, so the backlog lasted 19 blocks and not 300 | Both weights are run, and most of what was taken must still be waiting when the payments are final. That light blocks take the whole flood was a wrong demand: it would expire |
| A recovery that names a past term | The refusal moved from the chain to the node, where nothing tested it | `a_recovery_that_names_a_past_term_is_refused` |
| The format of birthmarks | Only the new names were pinned | `birthmarks_of_0_5_0_still_tell_a_copy_from_a_home_that_may_be_an_original` |
| Sending, which moved to `tests/test_paying.py` | A flaw behind a syncing node; a node that takes, forgets and refuses; a 500 in HTML; an expiry on the way | All four are back |
| The network that 0.4.0 founded | It replaced its validators on protocol 3 only | On 2 and on 3 |

## Replaced, and as strict

| Test | Why |
|---|---|
| Homes that were only moved | The old one demanded that four copies resume by themselves, which backups from before a change of validators would do too. The new one has its seed, size and limit of one block time. It adds that no vote is cast until f + 1 are vouched for. `after_a_long_power_cut_all_resume_once_all_have_answered` keeps the old demand for homes that are no copies |
| The muster's table; a draft below a known final block | They demand a wait where they allowed a start, and a signed loss where there was no way forward |
| Eight tests of the pool's queue | They filled an idle node among 20 with more than could run before its expiry. Their demands on order are unchanged |
| Flipped bytes in the history | A flip in a file's first eight bytes may now be read past, but must give every block |
| Rehearsals and audits | One runs without traffic, since no member has an account in it. Two stay on protocol 2, since 3 refuses their modules. Pruned headers now need `--until` |
| Adverts, rolling upgrades, planted bugs of the Python client | Stricter |

## Changed with the later fixes

| Test | Verdict |
|---|---|
| Floors on steps in `silence.txt`, `staging.txt` and `pace/peers.rs` | **Looser by design.** With liars 40 became 8, and in full blocks 17 became 2. With a silent validator 120 became 25. The old floors overran the budget of an honest validator, and most of those cases now bound it. [The cost](../bugs/budget/budget-in-simulation.md) |
| 70,000 calls behind blocks of 64,000 | **Looser by design:** 84% of the budget, not 75%. The old bound kept a backlog from shrinking, and still holds behind smaller blocks |
| Late blocks in `node ready` | **Looser:** six of 20, not one, as the manual says. Six of six passed for a while, and fail again |
| The simulation's `budget` | Stricter. It still excuses and counts three overruns: after lost staging, after 32 blocks of absence, and in a missed block of one step. No test that is expected to fail shows those |
| The seeds that passed the budget | Five of twelve were dropped, and are back. They pass |
| `a_governance_step_passes_over_a_node_that_is_behind_the_last_step` | It had shrunk to one step, and has its two again |
| A validator that forwards invalid calls | The old demand, to ignore it, also hit honest ones. It is now ignored only for a bad signature, and as in 0.5.0 that outlasts the view |
| Lying leaders; validators that were away | Stricter. They have a real leader, and count the wait for staging. The slowest validator's overrun stays as a known issue |
| Tests on real nodes allow `capacity` | As strict, since that check is new. A run with under half checked still fails |
| A damaged archive; founders made from copied keys; a field that may have been set to its wrong value | Each demands the safer result: going on without the archive, a wait, and a refusal |
| A stale recovery's taker; corrections under a hold; views with witnesses; pins of protocol 3; saved proofs | As strict, or stricter |
| Two cases in `silence.txt` demanded the full pace after 32 silent blocks | They pinned blocks of 11 to 16 times the budget. They now demand the budget, and one the full pace after the return: [long-absence](../bugs/budget/long-absence.md) |

## Changed with the last fixes to coming back

Another model that wrote none of them read these.

| Test | Verdict |
|---|---|
| `pass_a_given_up_change_again` and `a_home_of_the_first_of_two_equal…` | Stricter. The home must be seen to halt |
| The known issue of an old home that halts became `an_old_home_that_the_chain_has_passed…` | As strict. It tells another story, but the old one now demands the halt in the test above |
| `newcomers_that_nobody_answers_join…` and `a_change_lapses…` | As strict, and stricter. One newcomer with no marks must now make the change lapse. The old demand was wrong: it let in [a newcomer with no record](../bugs/membership/newcomer-stands-by.md) |
| `restore_under_0_5_0` puts homes back as aged | Right, since a real start finds that. But it hands the simulation the fix, so `a_quorum_of_backups_that_0_5_0_started…` would pass without it. Only the unit tests in `home/src/provenance.rs` guard the rule |
| `backups_that_0_5_0_marked_after…` has four homes, not three | As strict, and needed: three aged homes would wait anyway |
| `homes_that_0_5_0_marked_go_on…` | **Looser by design.** The old test demanded progress that [cannot be had safely](../bugs/restarts/backup-started-by-0.5.md). With 0.6.0 installed everywhere and no node restarted, a short power cut with one staying off needs `node vouch`. Rolls with f off held on 4 and 7 real processes |
| The known issue of a quorum of backups became one of every validator | **Weaker than the truth.** It has [its quorum again](../bugs/restarts/backup-started-by-0.5.md) |

## Changed before 0.5.0

| Change | Verdict |
|---|---|
| Block H's bound went from 90% to 95% of the budget | **It hid a fault:** [half-speed-in-fold](../bugs/budget/half-speed-in-fold.md) |
| The simulation excuses the budget until ten blocks after a fault | **It hid a fault:** [short-pause-in-fold](../bugs/budget/short-pause-in-fold.md) |
| e603157: the recovery's commands retry | The retry is sound, since each refusal is safe. The late block that caused it was a sign of [from-snapshot-drops-voted-block](../bugs/recovery/from-snapshot-drops-voted-block.md) |
| 90886f8: 20 s, not 4, to leave a node that is cut off | Looser. It now demands that the node gets one copy, which depends on no clock |
| 24fcb9d: the count of peers is read until it is 4 | Looser, since a halted validator could be counted in between. No reading may now be above 4 |
| 90886f8: smaller blocks under the flood's bound | Sound. The 4,046 calls were 4.5 blocks, and the bound now stands for 11 where it was meant to be 16 |
| 45cb408: the load runs on after an outage | Sound. The outage is planted, and no answer is excused |
| 24fcb9d and 16ed99e: timeouts of proofs and of the dashboard; 100 calls for two blocks | Sound. They only end a hang, and the same results are demanded |
| 9efc824 and e7fb4a8: a larger flood, and other planted failures | Stricter, and as strict |
| Floors on steps and calls in the pace's cases; 81% to 91% for awaited steps | Looser by design, and inside the budget. No promise rests on the floors |
| Tests on real nodes excuse the budget | Needed, since no test may depend on the machine's speed. So only the model, the simulation and the scripts check it |
| A stranger's keys, or another peer list, are not refused | The old demand was wrong, since a newcomer has both. `races.rs` shows that such a node waits without a seat |
| The race of a page's edit may miss on one core | It can only miss a fault, and CI has more |
| 8212ea6, 787743b, 0786f35: overruns were added to the docs' limits | No test changed. They were faults, and each has its file here |
