# Upgrade day: what broke when we staged it

## The problem

The engine's tests showed that parking, repair and governance follow their rules, and the pace had tests against a model of a
machine. Neither says what an operator meets. So we staged the day on real processes in two forms. Tests assert what must be true on
any machine. `scripts/stress` times blocks, and needs an idle one.

The planted bugs and the brakes passed at the first attempt. Everything below came from the timed runs, or from running the tests on
starved cores. Unless it says otherwise, a figure is one run on an idle 8-core virtual machine, with one core for each of four
validators, one shared disk, 6 s blocks and 1,000 transfers a second. Those machines' times swing twofold from block to block.

## One step was too large a unit

A step weighed a 32nd of the budget, whatever the cores, and every block takes at least one. With holds that are 20 times as slow
for their gas, that step took 1,370 to 2,050 ms, and 18 of the 19 blocks in the holds overran. No policy can help with that.

| Option | Verdict |
|---|---|
| Let a block take no step | The migration never ends |
| Price gas higher | The measured spread is 1,200-fold, so no price is right |
| **A step is a 128th of the block weight** | It takes the same share of the budget on any number of cores |

That made the floor, one step, a quarter as fast on one core, and a busy network already sat at it: 6 million items took 95 blocks
under overload. So the floor is now the steps that fit 5% of the budget, as timed. A tenth would come out of the payments of a machine
that barely carries them.

## Half the steps is too many for a machine half as fast

A leader followed the lowest report, but took at least half the steps of the (f+1)-th lowest, so that liars could only halve the
pace. We guessed that this also covers a validator half as fast. It does not, because its transactions take twice as long too. If they
take T on the others, it spends 1,500 ms + T, and overruns once T passes 500 ms. The model's test had T near 430 and passed.

The bound is now what a half-speed machine could take: half the steps that fit beside twice the transactions. The price is that one
liar can hold the sweep at its floor once transactions take 750 ms. We prefer a slow migration to a missed budget.
[pace.md](../decisions/pace.md) has the later rule, under which liars leave a quarter.

## Full blocks had a fixed margin

Transactions could fill 85% of the budget at the median cost. A backlog of 38,401 calls took 2,033 ms on one node and 1,146 on
another. Pricing by the falling peak would have undone an earlier fix: one stalled commit would cut ten ordinary blocks. The second
highest of five samples ignores one stall and follows noise that recurs. A full block must fit the whole budget at that cost, and a
burst 75% of it. We chose this in the model and did not run the alternatives live.

A model that had measured nothing took transactions to be free. So the first block after every validator restarted held the whole
backlog, and took 577 ms of 333. Until one block has been timed, a transaction now counts as 0.4 ms.

## Accepted, then expired

Under a tenfold overload, clients retried for most of their 50 blocks, were at last accepted, and expired in the pool. The door
reckoned a transaction's turn as if the node had every block to itself. Under contention it now counts on a sixteenth. A first try
used the node's own recent share, which refuses nearly everything on a node whose clients were idle until the burst.

No door can answer for a transaction with one or two blocks left, since those blocks may be made already. `load` now gives up on a
refused transaction 10 blocks before its expiry, and counts it as never accepted.

`load` also called a transaction lost if it waited for an item that fails to convert but lies ahead of the cursor. The chain lists
such an item only once the sweep has passed it. `load` now finds these by reading them.

## The rehearsal was too hopeful

| Scenario | Rehearsed | Live | Disk, rehearsed | Live |
|---|---|---|---|---|
| Large items | 60 s | 132 s | 1,794 MB | 2,042 MB |
| Giant account | 30 s | 48 s | 206 MB | 315 MB |
| Slow gas, at the floor in both | 126 s | 138 s | 101 MB | 158 MB |

The sweep gets what the rest leaves, so a small error in the rest is a large one in the duration. We found three:

- A leader pays about 280 ms for signatures where the others pay 110. It checks its own clients' calls one by one as they come, and
  prepares every call. The rehearsal now does the same work.
- The rehearsal's first block assumed that a commit is free. It now times one.
- The comparison was unfair: one rehearsal had the disk and the caches that four validators then shared. The benchmark now rehearses
  on all four validators' cores at once.

The disk figure lacked the 15% of dead pages that a running store tolerates, and consensus's folder, which we measured at 12 to 35 MB
for blocks of 1.5 MB. Both are now added. The benchmark also no longer counts history from before H, which no rehearsal can know.

After these changes, standard data was rehearsed at 42 s and ran in 54 s, and slow gas at 150 s and 169 s. Disk was within 6% in both.
No block overran with slow gas or with a validator half as fast, where 18 and 20 had.

We did not multiply the times by a fitted constant. It would be right for one machine and one kind of client.

Large items were still rehearsed 28 to 34% short. We suspected a second copy of the pace, but the policy was the node's own. Four live
validators commit to their one disk at the same instant, in 560 to 870 ms, while four rehearsals drift apart and often took 150.
`rehearse --real-time` keeps to the slots, and the error was then 10% and 18% in two runs.

## A flood made followers slow

In a tenfold flood, eight blocks overran on one run of 0.1.0. Followers spent 1,000 to 1,450 ms on execution where leaders spent 550.
We had blamed the API's threads, and lowering their priority gained little. The cause was signature checks. Peers turn to the next leader
as soon as a view ends, so it checked their whole backlog just while it ran the block before its own.

Forwarded transactions now wait while a node works on a block, and so does the door once there is a backlog. With that, and full
blocks held to 80% of the budget, the slowest took 1,707 ms in one run and 1,982 in a later one. Lowering those threads' priority instead would
have stretched their wall time, which counts against a leader's budget.

## Short blocks

Default `chaos` has a budget of 333 ms, and four validators on two cores. Its overruns were blocks of backlog, at four times the usual
size. The pace took a block's fixed costs to equal 500 transactions, so a block of 330 understated the cost of one by over half. They
now count as one transaction for each 10 ms of the budget. On idle two-core machines, 0.1.0 failed one run of six, and the new pace
none of 16. Those counts prove little, and the slowest block still took 330 ms.

## The scenarios before 0.2.0

One run each, on an otherwise idle 8-core virtual machine whose times swing up to twofold from block to block. Each validator
had one core, at 1,000 transfers a second. All passed, with no block over budget and no wrong answer.

| Scenario | Commit | Items | Duration | Slowest block | Finality p99 during | Rehearsal's error: duration, disk |
|---|---|---|---|---|---|---|
| `steady` | 8d8adf4 | 3,995,577 | 42 s | 1,422 ms | 6.55 s | -14%, -1% |
| `giant` | 8d8adf4 | 3,004,054 | 30 s | 1,305 ms | 6.52 s | 0%, +8% |
| `large-items` | 8d8adf4 | 584,066 | 66 s | 1,493 ms | 6.44 s | -18%, 0% |
| `slow-gas` | 8d8adf4 | 506,102 | 168 s | 1,435 ms | 6.41 s | -11%, +5% |
| `heavy --scale 0.5` | 2c05363 | 426,483 | 78 s | 1,347 ms | 7.31 s | -8%, +6% |
| `half-speed` | 54238c7 | 3,995,578 | 54 s | 1,462 ms | 6.52 s | |
| `surge` | 54238c7 | 3,995,578 | 48 s | 1,508 ms | 6.88 s | |
| `overload --scale 0.5` | 54238c7 | 1,005,486 | 168 s | 1,982 ms | 132 s | |
| `killed` | 83ea78c | 3,995,584 | 84 s | 1,538 ms | 7.24 s | |
| `restart` | 8cd96f9 | 3,995,578 | 90 s | 1,424 ms | 13.2 s | |

- Before H, finality p99 is 6.4 to 6.7 s. A new chain's first loaded block can be cut short, which raises that to 10 s.
- `overload` passed with little to spare. It refused 130,524 attempts, and memory peaked at 1,189 MiB.
- In `heavy`, converting on access takes up to a second in the first blocks, which delays their payments by as much.
- After `restart`, the backlog was gone in the eighth block. The slowest payments took about 19 s.

On such a machine, `stepwise calibrate --threads 1` gave 1.23 ns a unit of weight for transfers, 0.91 for small items
and 1.57 for large ones.

## What remains

- A rehearsal serves no clients, and has no slower peer. It errs on the short side, and most where traffic takes much of the budget.
- A conversion that scrambles an owner passes the holdings check, and a repair never sees an item that converted. Only the rehearsal
  catches it.
- Steps stay large if the operators lower the block weight, because the step weight is fixed at genesis.

## Corner cases of motions

These details were true when the manual was shortened for 0.7.0, and are too rare for it.

- A relative height joins a motion that is up to half that distance earlier. For example, `--height +1000` at block 100 joins an open motion for block 1,000.
- If a recent decision has already done the same, the command prints that decision, signs nothing, and exits with 0.
- `call` refuses to repeat a call that ran in the last 14,400 blocks, or within `--valid-for` if that is longer. To repeat it on purpose, give `--again-after N` with the decision that the refusal names.

### Which nodes a command believes

Name at least three nodes, run by different banks. A command believes only what more than a third of them agree on, and otherwise exits with 4.
If you name two, it needs both, but believes one while the other is down.

A node may be a little behind. So before a verdict such as "decided" or "not authorized", each node must catch up with a quorum of validators, and the nodes must show the same height. `--height +N` counts from there.
A node of 0.6.0 cannot do that on request, so the command then waits 20 s, or 7 block times if that is longer. Near a lock height, give `cancel` its `--change`, which avoids the wait.

`upgrade status` and `upgrade parked` do not wait, and print the height that they describe. The status takes its names, its counters and its list of who is not ready from a single node.

`upgrade ready` does not count a validator that has stopped voting since it reported ready. Only a validator can see that, so name one if you give an `--at-least` above the quorum.

### Cancelling

`upgrade cancel` withdraws the latest change that can still be cancelled. To pick another, give `--change upgrade`, `protocol`, `roster` or `block-time`. The command asks for that option whenever it could mistake your meaning.
A cancellation expires at its target's lock height, and can never withdraw a different change.

Under protocols 1 and 2, **cancel several changes newest first.** Otherwise one may be out of reach until the later ones have ended.
If nodes refuse further approvals of a cancellation that 0.5.0 or an older protocol drafted, those who signed it must run this release's command.

While a correction runs under a hold on all calls, `lift` and `call` need `correction stop` first.

The command refuses a kind that the running code does not have, since a misspelt one would stop nothing. `--any-kind` overrides that, for example for a call that an upgrade will add.

Holding one kind needs a module that says which calls contain others. Modules built before 0.5.0 do not, apart from `marrow-v1`, so under those, hold all calls.
Validators are not ready for such a module while single kinds are held, and nodes refuse to hold a single kind once it is uploaded.

4. Watch `stepwise upgrade status`, which shows who is not ready. The change lapses unless a quorum of the old validators, a quorum of the new ones and every newcomer report ready in the 20 blocks before the lock height.
   A validator that `node may-stop` has allowed to stop is not ready. A newcomer needs disk space for any pending upgrade, and a release with the chain's present and pending protocols.

- A node that was off during several changes must still reach one validator that it knows. If none is left, add a present one under `[peers]`.
- A change can delay a short block by about half a second.

A validator is not ready for shorter blocks if its disk would spend over half of the new budget on an empty block.

| Term | After the change |
|---|---|
| The budget, the block weight and the weight of a step | Scale with the block time, except that a step shrinks only as far as a block needs to hold 32. A migration that is open keeps its limit for small accounts, so its steps scale only as far as that allows |
| The notice, a repair's notice, and the time from the lock height | Keep their length in seconds. They never fall below 5, 3 and 2 blocks |
| A change that is already authorized | Keeps its height and its time. So shorter blocks can start only after it, and a motion for an earlier height is refused |
| A change that is authorized while this one is pending | Needs its full notice in seconds, whether this one takes effect or lapses |
| Expiries of transactions and motions, and ceilings | Stay as they were signed, in blocks. Pass `upgrade pace` to adjust a ceiling |

After an accepted loss, a proposal file also has the `branch` of `/v1/upgrade`. Each approval then needs a `branch_signature`, which signs the SHA-256 of `stepwise-motion-branch-v1`, the motion's hash and the branch.
So draft and sign again any file from before the loss. Approvals that are still on chain remain valid.

An `upgrade` action has a `mode` of `provisional` or `return`, unless it is final. A `confirm` action names the first height of the upgrade that it confirms.

One upgrade and one change each of protocol, roster and block time can be pending at a time. An operator may be the first to approve at most 8 open motions, but can always approve those of others.
Under protocols 1 and 2 all open motions share about 4 MB, and an approval that does not fit has to wait.

A decision makes some older open motions *void*, so that a late approval cannot undo or repeat it. Draft a void motion again if you still want it.

| This | Voids the older open motions |
|---|---|
| Any decision | On the same subject, such as the ceiling, the holds or the next code, which includes returns and confirmations. Each distinct call or change of members is a subject of its own. Under protocol 1, a decision voids all open motions |
| Lifting every hold, or an operators' call | For a correction |
| Removing members | To add members |
| Adding a member | To remove that member |
| The expiry of a decided call or change of members | For calls and changes of members that were drafted before that decision. The chain forgets the decision then, and could no longer recognize a repeat. It also forgets such decisions once it remembers over 65,536 motions and added keys |

A motion that cannot be carried out, such as a pause with no migration, is still decided, and its decision records the `refusal`.
The command then exits with 3, as it does if its motion is void, has lapsed or has been undone.
