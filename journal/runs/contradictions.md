# Seventeen places where the manual contradicted itself

A model that wrote none of the code listed them in 0.5.0. The rule was to make the stronger statement true, and to weaken one only where it cannot be kept.

| Contradiction | Settled |
|---|---|
| The budget holds under faults, or does not | It is promised. What still breaks it is a known issue |
| A final block is never reverted, or is in three cases | Backups [no longer revert one](../decisions/who-may-clear-a-muster.md). Young images [cannot be told from a power cut](../bugs/restarts/known10-disk-images-revert.md) |
| A resent payment runs, or can expire | [A node accepts less](../bugs/pool/sudden-overload-expires-accepted.md). No chain can run all of a lasting overload |
| A large account waits a few blocks, 10 or 25 | `rehearse` fails past 10. The wait grows with the account, so only a rehearsal can tell |
| A lying leader's block takes one block time, or several | See [the bug](../bugs/budget/lying-leader.md) |
| More than a third of the nodes, or a third | [More than a third](../bugs/clients/known22-python-a-third-suffices.md) |
| Every other 4xx is the same on all nodes | [Clients fail over](../bugs/clients/no-failover-after-proxy-4xx.md) on `wrong-host` |
| A recovery may be larger than the proxy takes | [The proxy takes it](../bugs/operations/proxy-refuses-recovery.md) |
| The feed has every change of a hold, but a fold may merge holds | Weakened. A conversion is no call, and happens at no one height, so the feed has no place for it. The shipped upgrades merge none |
| A call means the same after an upgrade, or may not | Weakened: changing rules is what an upgrade is for. `rehearse` fails on each change that the operators do not name |
| Only large accounts wait, or parked items too | Both wait. A parked item has no right answer yet |
| 4 GiB for an overload, or 4.8 measured | The manual asks for 6 |
| Roll by `/readyz`, or by `may-stop` | `may-stop` |
| Never copy `consensus/`, or copy every home | Move it, never restore it. A node knows a copy |
| A damaged staged file needs a person, or not | [It does not](../bugs/storage/staged-file-lost-wipes-node.md) |
| A wrong clock costs no answer, but `proof get` refuses by stamp | Weakened. With a quorum's clocks wrong, a reader cannot know a proof's age, so it refuses |
| No call creates money, but `marrow-v1` is unchecked | See [the bug](../bugs/corrections/known16-unchecked-module-mints.md) |
