# One command for the runbook

## The problem

The runbook had twelve steps, and a person had to read each one's output to know whether to go on. In a trial of 0.8.0, one upgrade took 13 commands, and a module that failed its check went live.

## Options

| Option | Verdict |
|---|---|
| A shell script around the single commands | It would parse their JSON, and could not tell a motion that is still open from one that was voided |
| Keep no state, and read the step from the chain | The chain does not know whether the rehearsal passed, or which of two drafts the operators hold |
| A folder with a list of finished steps, where each step is safe to repeat | Chosen |

With `--key`, an upgrade is now one command. With offline keys it is that, and one for each signer.

Every file is replaced whole, and a step is noted only after its files are. The proposal is shown to nobody before it is noted, so a kill cannot leave two motions in circulation. From then on the steps ask the chain about the decision's number, and not about the module's hash, which a cancelled motion shares with its successor.

## Choices

- **No-go comes early.** A quorum starts the upgrade whatever this command thinks. So with too few ready it stops while a quarter of the time for cancelling is left, and on an objection at once. It never cancels by itself, since it holds no keys.
- **A caution is noted, and not waited out.** The first version waited, so an idle chain, whose shadow run compares no calls, put off its backup for three quarters of the notice. It now waits only for a margin above the quorum.
- **A late run says so.** If it comes back after the lock height or after H, it goes on to the audit, and the report has `NOT DECIDED` or `SKIPPED` for the steps that it missed.
- **Provisional stays an option,** as in `upgrade propose`, since a provisional upgrade refuses the calls that its old layout cannot hold.
- **`calibrate` and `node ready` are no steps.** The rehearsal times the machine on the real work, and each validator reports its readiness on chain.

## The folder is not the truth

[A trial](../runs/trial-of-an-own-ledger.md#what-broke) found eight bugs, and seven had one cause: the command believed its folder over the command line or the chain. Three rules replace that.

| Rule | Mends |
|---|---|
| Until a motion is drafted, the command line holds, and a step that was done for another is done again. After that, an option that contradicts the motion is refused, unless the chain says that the motion has ended | `--provisional` that stuck, another `--at` or ceiling, a mended module after a cancellation |
| Whatever starts again starts at step 1, which fetches only the differences. So does a folder whose chain has run another upgrade meanwhile | The rehearsal on an old snapshot, and the folder that stopped at step 4 for good |
| The verdict is read from the audited enactments, and is given only while the chain still runs what it ran when the audit began, with no return pending | `PASSED` after a return, and no report after a repair or a return |

A motion now stays open until the block before its height. The first design had given it the single command's default of 14,400 blocks.

For pruned nodes there were three options:

| Option | Verdict |
|---|---|
| Copy every block into the folder while waiting | About two days of blocks fill a node's 64 GiB, and the command would have to stay up throughout |
| Only take `--archive` | An option is no cure for a default that fails |
| Renew the backup shortly before H, and audit from there if the earlier blocks are gone | Chosen, with `--archive` for a command that was away. It is the better backup too |

The renewal starts 30 blocks before H, or twice as many as the first backup took. It runs beside the watch, so a late objection is still reported. It costs room for a third snapshot while it runs.
An audit from the backup does not run the block that decided the motion again, so it takes those signatures from a sealed state. The report gives the height from which it ran.

An upgrade that began in spite of a no-go still ends in `PASSED` if its audit holds, below the lines that say so.

## Two finds nearby

An offline approval of a rollback exited with 3, since only the chain shows that a module ran before. The drafter could say so in the proposal, but no signature covers that, and it would switch off the signer's check. So the signer says it, with `--accept rollback`. That counts only offline and within one layout, and the module's own examples must still hold.

`node vouch` took 30 s without an answer on the time for "the node knows the time", and went on without its check of the outage. It now fails, and gives no word.
