# One simulator, and seeded disasters on whole nodes

**The problem.** There were three simulated clusters. The one with the migration, the Byzantine validators and the checkers had no recovery, change of roster or overload, so 0.5.0's losses went unseen.

## Choices

| Choice | Other option | Why |
|---|---|---|
| Scripted and seeded tests share one `Cluster` | Every test is a scenario | Scripted tests assert particular moments, which a checker cannot |
| Workloads and faults are enums | Traits | A scenario stays plain data, which the log prints |
| Operators act only past f, by the simulator's own count | They act when nodes ask | A needless call for a person would then pass |
| A record is set aside when a loss is accepted | Checkers know of branches | No checker had to change |
| Real signatures | A cheap scheme for simulations | It would need a switch in shipped code. The price is about 4 s of a core for a disaster on a busy machine, where the aim was 1 or 2. In one profile, checking BLS signatures took 30%, and the probe at each start 17% |

The toy cluster of `consensus/tests/network` was not merged. It shares the machines and links of `host::sim`, and keeps its own crash, reboot and witness helpers.

## 2,000 disasters

As a control, 40 seeds ran before marks existed, with every image passing for an original. Five forked, and seven had a double vote.

With marks, seeds 0 to 1,999 ran on a build shortly before 55135474, which held the planted bugs, switched off. They had about 48,000 blocks, 3,300 restored images, 1,500 starts of homes that were left behind, 2,000 changes of roster, 970 signed recoveries and 600 shutdowns that needed no person.
None forked, and no honest validator voted twice. Eight failed:

| Seeds | Finding | State |
|---|---|---|
| 693 | [A stale read](../bugs/restarts/wait-ends-with-its-term.md) | Fixed |
| 112, 948 | A recovery kept a Byzantine validator's block with a back-dated timestamp, which stopped the chain for good. Earlier seeds had shown the same for blocks that do not run | Fixed: validators refuse such a recovery |
| 463 | [A follower keeps a lost term](../bugs/followers/follower-keeps-lost-term.md) | Fixed |
| 1419 | Seven homes that had been left behind were started together, with their marks. One voted in the old epoch before it had that epoch's last block, which others had sealed. It served nothing old, and no vote conflicted | [No fault](../changed-tests/replaced-tests-disasters.md) |
| 982, 1142, 1776 | The simulator sent its last payment to a validator that had been retired after a loss | Fixed in the simulator |

The 2,000 ran again on fdedb4c1, with no fork, stale read or honest double vote. Six failed. One is 1419 again.
In 126, 649, 765, 1659 and 1939 a node halted because a recovery had given up a branch that it had met, and the checker found no cause for that. The first [knew only a lost term](../bugs/followers/follower-keeps-lost-term.md), and the others had [damaged handovers](../bugs/recovery/damaged-handovers-look-like-a-loss.md). Both are fixed. The fixes move the seeds, so each is kept as a scripted test.

A third run, on cb2f5361 with the checker `joins`, had 48,868 blocks, and no stale read or honest double vote. Ten failed:

| Seeds | Finding | State |
|---|---|---|
| 257, 461, 878, 1372, 1812 | The halt over damaged handovers. In 257, the one that was traced, the history had been set aside too | Fixed, and they pass |
| 1639 | [A word makes a mark forget its floor](../bugs/restarts/word-forgets-the-floor.md) | Open |
| 479, 1033 | The simulated operators missed a copy of a block that they gave up, or restored damaged data | Fixed in the simulator, and they pass |
| 1248, 1794 | The new checks demanded honesty of a Byzantine validator, and of its twin | Fixed in the checks |

## Planted bugs

Each ran on the disasters from seed 0, until one failed or seven minutes had passed on a busy machine.

| Name | Bug | First seed | Its first finding |
|---|---|---|---|
| `empty-is-unused` | An empty witness means that the key has not voted | 8 | `once` |
| `trust-disk` | A node vouches for itself | 33 | `once` |
| `not-level` | An old disk with a mark counts as informed | 15 | `catching up` |
| `any-record` | A record counts as intact though its mark is ahead | 69 | `once` |
| `only-finalize` | Only votes to finalize raise the mark | 0 | `marks` |
| `unmarked-finalize` | The mark forgets which votes were to finalize | 0 | `marks` |
| `send-first` | A vote leaves before the witness has it | 2 | `marks` |
| `never-resume` | A validator with no mark never joins | 1 | `progress` |
| `small-join` | A join needs two answers fewer | **None** | |
| `no-numbers`, `keep-outdated` | Join numbers void nothing, or not the node's own mark | **None** | |
| `ignore-mark` | Signing starts above the record, and not the mark | **None** | |
| `no-refill` | An idle node does not refill an empty witness | **None** | |

The checker `joins`, a check for empty witnesses, and moves that go back at once were added for those. `small-join` and `no-numbers` are now caught at seed 0, `keep-outdated` at 10 and `no-refill` at 27.
`ignore-mark` leaves the bound of V + 2 in place, which the safety argument puts above every earlier vote. In 41 seeds it would never have lowered the first view that is signed.
Six of the other eight were caught again. `trust-disk` and `any-record` were not, in seeds 0 to 40 and three more minutes of one busy core each.

A further bug, which lifted the bound on views at a start, was not caught either, and is not in the patch.

**A wrong guess.** Forks alone were expected to expose a mark that is too low. No seed that was run forked on one, so the checker `marks` now compares each vote with the mark.
