# The stand-in on 60 small machines

**Finding.** Once a transfer was cheap enough, the limit was the pace's caution, and not the sweep. Four validators could
not have shown it: among 60 noisy machines, somebody's estimate is always high.

Both runs had 20 million accounts, 3,000 transfers a second, 2-core machines and four regions. Each is one run.

| | e00c5c8, 52 validators | 8d8adf4, 60 validators |
|---|---|---|
| Enactment to finish | 624 s | 360 s |
| Headers, holds a block once steady | 350,000, 750,000 | 550,000, 880,000 |
| Block work p99, slowest, over the whole run | 1,348, 1,614 ms | 1,572, 1,881 ms |
| Refused writes | 187,426 | 0 |
| Worst 10-block finality p99 | 47.7 s | 17.8 s, before the enactment |

## The second run against the targets

Round trips were 25 to 210 ms, and the slowest machines took about 2.5 times as long as the fastest. One validator was killed in the
sixth block of the migration and stayed down.

| Measure | Must | Goal | Measured |
|---|---|---|---|
| Enactment to finish | 10 min | 5 min | 6 min, 60 blocks |
| Items a block, against the Polkadot SDK's 83,000 | 5 times | 10 times | 667,000: 8.0 times |
| Block work, over every validator and block of the migration | 2 s at most | p99 1.5 s | 1,881 ms at most, p99 1,601, median 1,005 |
| Finality p99 during the migration, with that validator dead | 10 s | 8.5 s | 7.31 s, and the same for the giant account |
| Against the ten blocks before it | Within 10% | Within 5% | Each block's p99 was 7.05 to 7.58 s, against 7.08 to 7.39 s |
| Refused transfers, refused reads | 0 | 0 | 0 of 1,644,043, and 0 of 493,263 |
| A node's peak memory | 3 GiB | 1.5 GiB | 1.32 GiB |
| Peak disk without history, over the final size | 1.5 | 1.25 | 1.06, on one node sampled every 30 s |
| Kill to ready, on three nodes just after the finish | 20 s | 10 s | 2.0 to 2.3 s |

The roots agreed, nothing was lost or wrong, and `verify` matched the offline root. The median block spent 354 ms on the sweep,
368 on execution, 203 on the commit and 67 on signatures. The 17.8 s came in the chain's first ten blocks, which grow only as their cost is measured.

## What the first run showed

Its first blocks were held to 8,000 to 15,000 calls of the 20,000 offered, though the slowest machine took only 1,100 ms. The
backlog grew for 15 blocks and took 20 more to clear. Payments go first, so the sweep stayed at its floor for 22 blocks.

Our first guess, from the slow machines' 50 µs a call, was that execution had to halve. A profile of one of them was flat, with
the machine idle 77% of the time. When the backlog had cleared, the steps rose from 1 or 2 to 12 with no change to the code.
[pace.md](../decisions/pace.md) has the changes that followed.

Three things differ between the runs, so the gain is not all the pace's. The store reuses swept pages' cache. The state moved
from a loop device to the root disk. And the enactment came 23 blocks after the first traffic and not 14.

## The rehearsal was wrong by half

On a spare machine of the same kind, `rehearse` at commit d68cc71 predicted 30 blocks, and the run took 60. Its peak disk of 4.19 GB was
within 6%. From the live logs, a median validator
alone would have needed about 35. So most of the gap is the slowest peer, which one machine cannot know. We did not try it on
the slowest machine. [rehearsal-time.md](../decisions/rehearsal-time.md) has what came of it.

## What is left

The goal of 5 minutes needs 800,000 items a block. The median validator used half its budget, and threw away 254 ms of sweep a block,
because the slowest of 60 sets the pace. Taking more would break the 2 s limit there: it was already at 1,881 ms. So the goals of
5 minutes and of a p99 under 1.5 s both need cheaper calls on the slowest machines, where execution takes up to 810 ms.

## With staging

All runs had 20 million accounts, standard traffic and no injected fault. Sets A and B are 60 machines each. B was added after A's slow machine had shown, and both are reported.

| Build | Set | H to F | Blocks over budget | What held it |
|---|---|---|---|---|
| 5bb65f2 | A | 78 s | 0 | The slowest stager. `verify` passed |
| 7c6e7f7 | A | 102 s | 0 | A leader's deadline cut block H, so finality p99 was 11.2 s |
| d22bbe0 | A | 246 s | 12 | One machine whose host withheld half its processor time. Finality p99 was 54 s |
| 4f8d710 | A | 120 s | 0 | Two machines at under twice the median's time. A machine was then lost, and the set given up |
| 4f8d710 | B | 60 s | 0 | The weight allowance, in the last blocks |
| 4f8d710 | B | 43% after 180 s | 9 | One machine on a host that had become busy |
| 4f8d710 | B | 360 s | 10 | The same machine |
| 4f8d710, with steps following a quorum | B | 54 s | 9 of 9 | Nothing. Up to five validators fell behind, and one block took the slowest 12.2 s |

**The cliff moved, and is still there.** 0.4.0 fell off it at under twice the median's time. Now it is where calls alone fill a machine's budget, at about 2.5 times.
Past that point the default has the worst of both policies: it cuts payments below the traffic, holds the sweep at an eighth, and the machine overruns all the same.
Such a machine turned up in both sets within half an hour. On set A's, touching 200 MiB of new memory took 0.2 to 2.2 s, and its commit was as inflated as its calls.

Following a quorum for steps, the last row, confirms the model: it is fast, and it drags down machines that the default protects.

Two cures are open, and neither was built.

- **Cheaper calls.** They fell by about a tenth on these machines, where the plan needed a half. A benchmark that runs blocks back to back showed much the same,
  so the gain that the spikes promised lies in the flat trie, which needs a new store.
- **Setting a hopeless machine aside.** Cutting payments is justified only if it keeps that machine in budget. One whose report is below the bound could count as faulty and not be heeded at all.
  The trouble is the edge: a machine near the bound would be heeded in one block and not in the next, and once it is replaying the pace drops to a quarter for it anyway.

## With cheaper calls

One set of machines, on which the slowest took 1.4 to 2 times the median's time. Four were lost to their host in an hour, and replaced between runs.

| Build | What it adds | v2 | The fold | Median block of standard traffic |
|---|---|---|---|---|
| 26e7202 | [Staging on both cores](../decisions/staging.md#keeping-both-cores-busy) | 54 s | Not finished; its first blocks held 15,000 calls | 600 ms |
| 1c021ee | [Deltas](../decisions/deltas.md), [the fold's census](../decisions/fold-calls.md), [late calls](../decisions/payment-path.md) | 54 s | 120 s | 445 ms |
| 8b97e4d | Cheaper commits of adopted steps | 54, 54, 54 s | 150 s, with one machine lost | 450 ms |

**v2 now waits for the lookahead, and not for the processor.** Blocks alternated between about 190 and 70 steps on the first build, and the stager stood idle in every other slot.
It may hold a fifth of the ledger, which is about 230 steps of headers, and the block under way counts in that. Twice the lookahead would save about one block of nine, by estimate, and cost as much
disk again. We left it.

The cliff was not met on this set, so these runs do not show that it is gone. By arithmetic, the bound on liars now leaves a block about 25,000 calls beside a hopeless machine, which is more than the traffic.
Setting such a machine aside was therefore not built.

Two more runs were planned and did not start. One met a file that an earlier client had left. The other waited for a lost machine, since a new chain needs all its validators, and its client then
loaded the next chain. That gave the figure under overload, with no verdict.
