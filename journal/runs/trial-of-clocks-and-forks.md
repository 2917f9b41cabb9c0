# A trial of clocks, words and followers

A model that wrote neither tried [the time that travels with the mark](../decisions/time-travels-with-the-mark.md) and [the evidence of forks](../decisions/evidence-of-forks.md) by the manual.
It used four validators as real processes, with a new memory folder for a reboot and libfaketime for the wall clocks. Each case ran once, unless it failed. The time since the boot ran on throughout, which a real reboot would not allow.

## What held

It saw no fork, loss or wrong timestamp.

- Reboots of one to four validators, with clocks from ten years behind to a year ahead, with and without remote witnesses. A vouch after two hours was refused with no `--outage`, and with a wrong one.
- True words with one machine dead left the chain waiting, and a recovery then lost nothing. A recovery after every clock was lost asked for `node accept-clock`.
- Rebooted witnesses refused words for all four restored homes, and then took those for the true homes.
- A founding with two wrong clocks waited until one was corrected.
- A chain of three followers, followers that started during a stall, new ones after a change of validators, and `snapshot save` during the stall.
- Reboots and words with one or two validators still on 0.8.0, and a devnet that went from 0.8.0 to this build and back.
- `devnet up --vouch`, `replace` and `recover` across outages of days.

## What it found

| Find | Outcome |
|---|---|
| `devnet replace` failed with `--witnesses`, since nobody gave the newcomer's key to the witness. That code is unchanged since 0.8.0 | Fixed |
| A follower that waited for a quorum's answer told `node ready` only that it was catching up | Fixed: it gives the reason |
| A follower whose clock is two hours fast takes no blocks from validators of 0.8.0, until it is corrected | Left, since the hour is its only guard there. The manual now says whose clock counts |
| By reading: `node vouch` skips the question about the outage if the node has no state for 30 s. An `--outage` is then not compared | Left. The validator still takes only a time that it would take with no word |

It did not try `verify` on a stopped chain, the question at a terminal, or witnesses of 0.8.0.
