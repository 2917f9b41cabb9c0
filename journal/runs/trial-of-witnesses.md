# A trial of witnesses and recovery by a careless operator

A model that wrote none of the code ran the real program on networks of four validators, founded by the ceremony. It worked from the user docs, and
also read the signer's and the witness's source for ideas. Each node had its own memory folder. A new folder stood for a reboot, and a copy of a home
for an image. Payments that were seen final were checked afterwards on every running node, by balance and by block hash.

The first pass was 72 runs, on 64c9999 and 546ae8e. Two were void through a fault in the script. Fixes were retried on builds from their author's working
tree, the last made just after c9f53298. The whole pass was not repeated on those.

## What broke

| Steps | Result | Now |
|---|---|---|
| Two or more validators change their witness at once. The operators recover the chain, and nobody vouches. Images that name the old witness are booted | A fork in 3 of 3. The old marks were still alive | Fixed. The recovery waits for `node release`, and says so. Held in 2 of 2 |
| The same, but all homes are moved without a release, and those left behind start | A fork in every run | **It still forks if the machines share an id,** as all did here. That is now a stated limit. Different ids were not tried |
| Operators truthfully vouch for two stopped homes, and then restore backups | A stale read in 4 of 4, and a fork in both runs that went on | Fixed. Held in 3 of 3 |
| Two homes are copied, given a new witness, and started 4 s before the originals stop | A fork in 3 of 3, only from 1cad080d. The tester had proposed that marks move between witnesses, and the old process refilled the emptied one | Fixed. Only an unused mark moves. Held in 1 of 1 |
| Two validators step back to 0.6.0, vote, and are restored and updated without a reboot | A brief stale read in 2 of 4, and no fork | A stated limit |
| All boot images and are vouched for, while a running follower holds later blocks | `/readyz`, `status` and `node ready` advised vouching. In 1 of 4 the chain forked, and then halted | The advice was changed, and not retried. **`vouch` still succeeds there, and the race is open** |
| Each validator's witness is itself, or another validator | `node ready` wrongly promised a return from a power cut, in 2 of 2 | Fixed, and retried once |
| Before the founding, two operators start once and then change their witness (1 run) or machine (2 runs) | The chain could not begin | Fixed, and both retried |
| `vouch` on a running, empty home whose mark has votes | It exited with 0, though the docs said that it refuses | It still exits with 0. Its text and the docs now say that the word may not count |

Smaller faults remain. The log and `/readyz` name validators by key, where `status` uses names. `status` follows the right remedy with advice to check the
network. `recover apply` exits with 0 when only two of four take the recovery.

## What held

- Images of 2, 3 and 4 validators, in 6 mixes of reboots and remote witnesses. The chain waited, and resumed or was recovered with every payment.
- 142 random rounds under light load. Each killed all validators, or cut their power if they had remote witnesses. One then stayed off, rebooted, or had an old or empty disk. None needed a person.
- A damaged consensus folder, a lost memory folder, witnesses that rebooted or were down, and a follower as the witness.
- Vouching at different times, 12 reboots paced by `may-stop`, moves one at a time or with a release, and two processes with one key (3 runs).
- Founding twice (4 runs), a second charter, a mistyped witness, homes made again, and one reboot before the founding. Two such reboots need new cards, as the guide says.
- Reboots, power cuts and old images around a change of roster (6 runs).
- Six rolls from 0.6.0, with kills, reboots or a step back. Each step had one payment, and there was no steady load.
- `node accept-clock` after a founding with clocks an hour fast.
- The recovery guide with nodes left out, restarts after the draft, stale drafts, homes with no state, and a follower's snapshot. No draft denied a loss.

## Not tried

Real reboots and lost writes, partitions, more than four validators in a roster, different users or machine ids, resumed snapshots, the dashboard, clients that show seals, and founding a successor chain.
