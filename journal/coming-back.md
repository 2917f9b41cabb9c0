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

## The rules

q = n - f. The code is `crates/consensus/src/comeback/rules.rs`, which has no clock, disk or socket.

1. At every start, send a fresh nonce to all peers. A peer answers with its highest certificate of each kind, the last
   certificate and the last votes that it has from us, and whether it has a record. We check every signature that
   matters. V is the highest certified view that we then know.
2. Once **q other validators with a record** have answered, fix T = V + 2, or the highest view of a vote of ours that
   anyone has shown, if that is higher. After the node has caught up, sign in views above T.
3. The **record** is the journal and a durable mark: "complete from view S". With no mark, we write S = T + 1 before
   signing. A vote of ours for a block, at or above S and above the journal's last final view, that the journal lacks
   **contradicts** the record. We then erase the mark.
4. The chain is **stalled** if f + 1 peers say that they cannot sign or that their view is overdue, or if our own view
   outlasts all its deadlines. On a stall, with a record and q - 1 answers from peers with records, fix T if it is not
   fixed. Then sign **only nullify** in views from S to T, and only above the highest certificate. A view that is
   notarized and nothing more is given up too, but only once it has outlasted all its deadlines.
5. **Nobody votes for a block in views 1 and 2**, so anybody may nullify them. If q - 1 others answer, none knows a
   certificate or a vote of ours, and we know none, then T = 2. We wait 2 s for the rest first.
6. While we know no certificate, we sign nothing until every peer that has answered has a record, or for 10 s after a quorum answered.

While it may sign nothing, a validator relays no certificates, so peers skip its turns at once.

## Safety

Assumptions: signatures cannot be forged; one process runs a key at a time; a synced write survives; and at most f of
the *other* validators lie, or have lost their disk and not yet passed their own T.

**No earlier run voted above V + 2** (rule 2). Suppose that one voted in view w. It had entered w, so a certificate for
w - 1 existed, with q signers. At least q - 1 - f of them are other validators that are honest and remember. Each had
entered w - 1 before it signed, and the library syncs a certificate to the journal before acting on it, so each holds a
certificate for w - 2 or higher for good. That was before our nonce existed. Of the n - 1 others, q answered, and
q + (q - 1 - f) > n - 1, so one of those signers answered. Hence V >= w - 2. Liars cannot lower V, and can raise it only
with a real certificate.

The step "it had entered w" needs rotating leaders, no optimistic views, and no proposal on an uncertified parent. We
set the first two, and leave the library's `prepare` at its default, which waits. Changing any of them changes the 2.

So on a chain that moves without it, a validator never votes twice, whatever its disk holds.

**With a true record, rule 4 is safe.** The library replays the journal and refuses to nullify a view that it voted to
finalize. Above T there are no earlier votes, since the journal's own certificates count towards V.

**Views 1 and 2** have no vote that a nullify could conflict with. A running chain is not taken for a new one if any
peer that answers is honest and has a certificate, or if the node's own state has a sealed block.

**A trap in the library.** If signing a nullify fails, the library still marks it as sent. Once the gate opens, it signs
the "retry" without writing it to the journal. That is harmless here: the next run fixes a T at or above that view, and
so votes for no block in it. For the same reason nullify votes are never used as evidence against a record.

### What remains

1. **A restored disk on a stalled chain, when no answering peer holds any vote that the disk lacks.** The validator may
   nullify a view that it voted to finalize. Its disk and every message are then exactly as after an honest crash a
   moment earlier, where it must resume, so no rule can tell the two apart. It also takes that no answer shows the
   view's notarization, or that the block cannot be had before its deadlines. A test builds this case, and sees one double
   vote and no fork.
2. **The same disk, when rule 4 fixes T from q - 1 answers** and all f faults among them hide the latest views. T can
   then be too low.
3. **An empty disk whose q - 1 answers all come from liars, empty disks or validators that never ran** is taken for a
   new chain. That is the price of starting with f absent.

In each, the validator is one more faulty validator. A fork needs f + 1 of them, liars included.

## Liveness

Assumptions: q honest validators with true records are running, connected and caught up, and delays are bounded. A seal that
an answer shows goes to simplex at once, so catching up to it does not depend on its sender.

Each gets q - 1 answers from the others. If views advance, it passes its T, which is fixed. If they do not, its own
timer declares the stall, whatever peers say. It then gives up each doubtful view at once, and the others follow by
their deadlines, or sooner when the view cannot reach a quorum. The certificates in the answers are fed to simplex, so
all are in the same view. A notarized view either certifies, which enters the next one, or is given up at its deadlines.

A true record is never contradicted: a vote for a block is synced before it leaves, and evidence below S or at pruned
views is ignored. Simplex starts only after q - 1 answers, since following the chain would otherwise move the journal's
last final view past the evidence.

A validator with no record needs the others to pass T. If more than f have none, the chain stays stopped. Letting them
nullify when all n answer would be safe unless someone lies, but they already exceed the fault bound, so we do not.

### A liar at the founding

Before rule 6, one liar of four could stop a new chain. It answered two validators, which had all three answers and began at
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

`crates/consensus/tests/network/coming_back.rs` has the scenarios. `random_faults.rs` mixes crashes, power losses, cuts, slow machines,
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
