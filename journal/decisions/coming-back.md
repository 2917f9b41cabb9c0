# Coming back: signing after a restart, from a disk that may be old or empty

## The problem

A validator must never cast two conflicting votes in one view: two proposals notarized, or a view both finalized and
nullified. The library prevents that with a journal, and believes whatever journal it finds. A backup restored, a
snapshot of a virtual machine, or a replaced disk all look valid. With the library's own behaviour switched back in, a
leader restored from a backup proposed twice in one view, and 3 of 12 seeds of random faults failed.

The opposite demand is just as firm. After a power loss everywhere, nobody can vouch for anybody, and the chain must
still restart with no person.

## Options

| Option | Old or empty disk | Power loss everywhere |
|---|---|---|
| Trust the journal | Double votes (tested) | Restarts |
| Always abstain until the chain has moved on | Safe | Never restarts (tested: 10 tests fail) |
| Put a nonce on the chain, and sign above its block | Safe | Never restarts; not built |
| Abstain; on a stall, resume fully from the record | A leader whose proposal was lost proposes again | Restarts |
| **Abstain; on a stall, only give up the doubtful views** | One narrow case remains | Restarts, two empty views later |

The fourth was the starting design. The fifth costs 0.3 s after a power loss in simulation, and leaves only one kind
of conflict possible: a lost vote to finalize against a new vote to nullify.

[The rules and their argument](../../crates/node/signer/src/argument.md) are beside the code.

## Later findings

### A restored quorum

Three of four homes were backed up at one moment, and put back some blocks later while the fourth was down. On 0.4.0, with real processes, they
served height 14 within 5 s although 18 had been final, and went on. When the fourth came, it was the one that halted. With emptied homes they began
again at height 1 under the same id. Each had a quorum of answers, and no answer held a later vote.

| Option | A restored quorum | A power loss on all, f gone for good |
|---|---|---|
| Always wait for all n | Safe | Needs a person |
| Wait a bounded time for the silent | Safe only if one returns in time | Later by that time |
| **Know a copy, and wait without bound only then; otherwise a bounded time** | Safe, apart from disk images | Later by 12 s |

How a home knows that it is a copy:

| Option | Why not |
|---|---|
| Its path, or the machine's id | Backups are put back to the same path |
| The inode of a file | ext4 reuses the number at once |
| A file's change time is after its modification time | `chown -R` does that too, and Kubernetes runs it at every mount |
| One file that holds its own creation time | `rsync` skips it, and `cp` overwrites it in place |
| **Files named after their creation time, one replaced at every block** | Chosen. It costs a create, a rename and an unlink a block, with no sync |

The bounded wait was first 15 s. With f absent and a notarized block that few had executed, the simulated restart then took 20.7 s, over the goal of three
blocks. It is 12 s.

Resuming by itself once all n have answered, although records are contradicted, was rejected. The restored quorum may have finalized blocks while the
intact validator was away, and then nobody would know that payments were lost.

### A liar at the founding

Before the wait for records, one liar of four could stop a new chain. It answered two validators, which had all three answers and began at
once. It withheld its answer from the third, which waited its 2 s. By then the liar and the two had made a certificate, so the third
got T above 2 and no record for the views up to it. The liar then stopped voting.

| Option | Safety | Liveness |
|---|---|---|
| The late one counts only the answers that showed no certificate | Weaker: a certificate that comes within the 2 s no longer stops an emptied disk | Fixed |
| Begin only when all n have a record | The same | Any one validator can prevent the founding |
| **The early ones wait for those that have answered** | The same | Fixed. A liar can delay the founding by 10 s |

Only the last was built. **It is safe** because it only withholds signatures: T and S are computed as before, from no fewer answers.
The 2 s now count from a quorum's answers and not from the process's start, which only lengthens that wait. Otherwise two validators that had
been up for long would begin as soon as the liar came, a moment before the fourth.

**It is live** if each honest validator answers the others within 2 s of their hearing a quorum, and hears a quorum itself within 8 s. Every certificate needs an
honest signer. That signer has every honest validator's answer, and waits until each says that it has a record, which it says only once
the mark is synced. Until then no certificate exists, so no liar can show one, and each finds the chain new and writes S = 3. A liar speaks only for
itself. The first certificate ends the wait, so validators of 0.3.0, which do not wait, leave a mixed founding as it was.

**A validator that really misses the founding cannot be helped.** Say that A, B and a liar have begun, view w is notarized and stalls, and D comes with an empty disk. In a second
history D took part, voted to finalize w, and was emptied. Only the liar got that vote. A and B need hold no other of D's either, since the three made every
certificate. D sees the same in both. The first needs its nullify in w, and in the second that is a double vote. Only a word from outside the disk,
"this key has never signed", could tell them apart, and it would be restored or repeated by mistake like the flag below.

### Readiness

`/readyz` first meant only "answers clients", and the manual said to wait for `voting` as well. An outside client emptied
four validators in turn, each after the one before was ready, as an orchestrator would. Each was ready within 2 s, none had
voted yet, and the chain stopped for good. Now a validator is ready only if its record covers the current view. Waiting for
`voting` in every case would also be safe, but would add three views to each ordinary restart.

## Attacks

`crates/node/consensus/tests/network/coming_back.rs` has the scenarios. `random_faults.rs` mixes crashes, power losses, cuts, slow machines,
and one node's old and empty disks, on 4, 5 and 7 validators. Every run fails on a fork, a double vote or a lasting
stall. 2,000 seeds of the random faults passed.
No test has a peer that forges or withholds answers; only unit tests cover the thresholds.

| Planted bug | Caught by |
|---|---|
| No rules, as in the library | 7 tests, one by a double vote |
| Any journal counts as a record | An old or empty disk stays silent on a stalled chain |
| Evidence is ignored | The same |
| A new chain needs no quorum | An emptied disk is not taken for a new chain |
| Never resume | 10 tests, by stalling |
| Resume fully | At first by none: peers' nullify votes arrived before the second proposal. A test now checks the doubtful views' votes |
| Nobody waits for a record | A liar cannot keep a validator out of the founding |
| No muting | An abstainer's views cost no time |

## Wrong guesses

- "It has a journal" is not "it has a record". An emptied disk has a journal again after one view, hence the mark.
- A flag for "new chain" seemed necessary, and would have been restored along with any backup of a fresh home. Making
  the first two views empty removed the need.
- Giving up two views looked free. With one of four dead and another restarting, the two running validators waited out
  both views, and finality took 18.7 s, over the goal of three blocks. Ending a view once it cannot reach a quorum
  brought that to 6.3 s.
