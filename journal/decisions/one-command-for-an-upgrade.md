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

## Two finds nearby

An offline approval of a rollback exited with 3, since only the chain shows that a module ran before. The drafter could say so in the proposal, but no signature covers that, and it would switch off the signer's check. So the signer says it, with `--accept rollback`. That counts only offline and within one layout, and the module's own examples must still hold.

`node vouch` took 30 s without an answer on the time for "the node knows the time", and went on without its check of the outage. It now fails, and gives no word.
