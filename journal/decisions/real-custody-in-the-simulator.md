# The simulator runs the real custody of marks

**The problem.** Each simulated validator had a stand-in for its witness. A word was a flag that a test set, and a recovery needed no release. So no seed could meet the forks of 0.7.0.

Now every validator, in scripted and seeded runs, has the real `Custody`, and a remote witness is the real `Desk`. Operators run the steps of the real `node vouch` and `node release`.

| Choice | Other option | Why |
|---|---|---|
| Marks are real files on a tmpfs | A trait for memory | The code for locks and slots runs too. No call blocks, so seeds still replay |
| `witness.json` is on the simulated disk | A real folder | Images, power cuts and failing disks reach it |
| Requests pass through the trait `Line` | Real HTTP | It has no simulated time |
| The commands' steps are in `stepwise_witness::commands`, behind `Premises` | A copy of them in the simulator | A copy is what had hidden the bugs |

Operators release each home that a validator has left, and give a receipt if the command asks for one. A quarter of their commands get a random deadline, at which they are killed. Half of the moves keep the machine's fingerprint, as a clone does.
A scripted test has an operator who answers every request for `node release`, unless it sets `is_unattended`.

**Left out:** first marks over the network, a change of witness, the home's lock, and two running copies of an honest validator.

It found [a true word that was refused](../bugs/restarts/true-word-refused-in-passing.md) at once.

## Planted bugs

These are in `custody.patch`. The first four ran on `disasters` (K155).

| Name | Bug | Caught by |
|---|---|---|
| `trust-disk` | A node vouches for itself | Seed 3: `joins`, which now knows whether an operator spoke |
| `any-record` | A record counts as intact though its mark is ahead | Seed 1: `recoveries`, which now compares each testimony with the votes that were sent |
| `ignore-mark` | Signing starts above the record, and not the mark | Seeds 3, 11 and 23: an assertion of the signer, and no checker. In no other of the first 40 does the bug change a bound |
| `record-over-mark` | The record replaces the mark's last vote | Seed 0: an assertion of the signer |
| `kept-word` | A word outlives its process | `a_vouch_that_is_killed_at_any_point_leaves_nothing_for_a_backup` |
| `early-vote` | [K146](../bugs/restarts/k146-votes-before-catching-up.md) | Its scripted test |

**A wrong guess.** `ignore-mark` was thought to change nothing, since V + 2 lies above every earlier vote. It does matter just after a join in a new term.
