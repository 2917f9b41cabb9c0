# The scripts of earlier bugs before 0.8.0's release

A model that wrote none of the fixes checked these, on build f3edb2fa and a busy machine. They are the 181 of the 200 scripts that do not judge time.

Each script shows one bug on real processes. Its control leaves the trigger out. A run is void if it never reaches the trigger. **One script is broken, by a known open bug, and a variant of another shows that K147 was only partly fixed in that build.**

| Result | Scripts | Controls |
|---|---|---|
| Held, unchanged | 162 | 161 |
| Held, with the set-up adapted | 17 | 17 |
| Void | 1 | 1 |
| Broken | 1 | 2 |

Most ran once, so the races among them held only once.

| What did not hold | Why |
|---|---|
| `gap-on-one-of-two-stalls-mirror` and its control, broken | [The bug is open](../bugs/clients/gap-on-one-of-two-stalls-mirror.md). Both of two URLs must confirm, and the control leaves one off. There the mirror's log stayed empty for 75 s. Both hold with `STEPWISE_TRUST_EITHER=true` |
| `sync-starts-over-for-ever` and its control, void | The next block was never pruned, in three runs of the script and two of the control, with downloads at 8 and 2 MiB a second. [A lease now keeps it](../bugs/storage/sync-that-never-ends.md), which `a_sync_that_takes_over_a_window_still_finds_its_next_block` covers. A second download on a small disk was not reached |
| The control of `draft-ignores-certificate`, broken in 3 of 3 | It demands a draft, which is refused since the chain has not stopped. In the first run all four records were intact, and the chain had gone on by itself to block 94. It was not adapted |

## What remains of K147

With `REBOOT=1`, the returning validator of `given-up-block-in-consensus-storage` has also lost its mark. It then halted in 3 of 3 runs, and its follower in 2. In the log that was read, it had applied the given-up block. Such nodes need new homes.
The verdict held, since no answer confirmed the lost payment, and the chain went on. With the mark kept, all five nodes served, at each of the script's three moments of return.

## What was adapted

No verdict was changed. In the first pass 165 scripts held, 14 were void and 2 were broken. Of the controls of those 165, 163 held, 1 was void and 1 was broken. The controls of the 14 scripts that failed and were adapted ran only after that.

| Script | First result | Adaptation |
|---|---|---|
| `member-stops-chain-through-witness`, `withdrawn-certificate-stops-votes`, `may-stop-ignores-witness`, `validator-that-cannot-vote-counts-as-ready` | Void: a validator did not vote with its new witness | `node witness --validator`, and `witness_key` |
| `word-passes-to-restored-backup`, `interrupted-vouch-leaves-its-word` | Void: only a running node takes a word | The node starts before `node vouch`. In the first, the damaged homes may refuse the word, and do. With `DAMAGE=0` they take it, and that holds too |
| `power-cut-after-first-vote-denies-loss`, `vouch-overrules-a-joiners-mark` | Held, but only by that refusal, so they showed nothing | The same. The words are now taken, and `recover draft` asks for `--accept-loss` |
| `release-succeeds-without-erasing` | Held, but that refusal made its control void | The same |
| `halted-old-home-locks-out-its-successor`, `kept-block-runs-expired-payment` | Void: the chain stayed stopped after the recovery | The manual's `node release --last-witness-is-gone`, on validators that have truly lost their marks |
| `given-up-block-in-consensus-storage` | Broken, for the same reason | The same |
| `follower-cannot-stop-vouch-after-recovery` | Void: `recover sign` said "not proven safe" | The same, and `--accept-loss`. It still demands a recovery that accepts no loss of payments |
| `python-misses-payment-after-loss` | Void: both of two nodes must agree | `trust_either=True` |
| `deploy-starts-backups` | Void: Python could not open the URLs of closed homes | `deploy init --api-open` |
| `block-weight-again-does-nothing` | Void: its weight is under four steps | A weight of 400 million, not 50 |
| `closed-period-moves-after-clock-fix` | Void: the stamps never got ahead | `node accept-clock` runs under the fast clock too |

The last two follow from fixes, and the others from the changelog's steps.
