# The time travels with the mark

## The problem

0.8.0 had three known wrong answers on clocks, each with an expected failure: [a slow clock held timestamps back](../bugs/clocks/one-shutdown-clock-holds-stamps-back.md), [a quorum's wrong clocks moved them](../bugs/clocks/k32-quorum-boots-with-wrong-clocks.md), and [a new disk believed that leap](../bugs/clocks/new-disk-believes-a-leap.md).
All began when a validator started its [steady clock](steady-clocks.md) from a wall clock that had just booted. Their entries proved that no rule could help, on the premise that no clock ran through the outage.
A model that read them saw that a chain resumes unaided only if its witnesses stayed up, and that otherwise operators are called anyway.

## The rule

A validator that has booted has no steady clock. It gets one from its witness, from more than f peers that agree, or from its operator, and until then neither leads nor votes for a block.
That replaced the doubt about leaps, the file `trusted-time`, the leader's switch for scheduled calls, and a steady clock's three standings. No block's validity changed.

## Options

Only the chosen ones were built. The others were rejected by reasoning.

| For | Option | Verdict |
|---|---|---|
| Where the witness keeps it | In the mark, and in the reply to each vote | 0.8.0 could read neither, and votes would carry it for nothing |
| | A request of its own, every 10 s and after a jump | Chosen. A witness of 0.8.0 refuses only that request |
| What is sent | The validator's time | A request that is held up would set the clock back |
| | An offset against the witness's time since boot, under a challenge | Chosen. Delay cannot change it, and a rebooted witness refuses it. A slow reply makes the time late by at most its round trip, and one that took over 2 s is dropped |
| Vouching | Always demand the outage's length | It breaks every script that follows 0.8.0's manual |
| | Ask at a terminal, and demand `--outage` of a script after 5 minutes | Chosen |
| Wall clocks that nobody has confirmed | Take them if f + 1 agree | The first design. Two clocks of four that are a minute fast would have made timestamps early, which 0.8.0 ruled out |
| | Take them if a quorum agrees, once the validator could vote, and only at the founding, within 5 minutes of the last block, or beside one steady clock | Chosen. It also serves witnesses of 0.8.0. Before the validator could vote, it would settle clocks that resume from the time of their shutdown, ahead of NTP |
| A recovery after every clock is lost | Count the signed recovery as a word on the time | It would run scheduled calls on a quorum's wrong clocks, which 0.8.0 did not. The recovery's own field for a time changes which old transactions are void |
| | One operator accepts a clock that a quorum shares | Chosen |

## What was run

In the simulator, five mixes of wrong clocks followed a power cut of 20 minutes, each with all validators back, with one off, and with a new disk. Every timestamp was right.
On real processes, once each: a network of 0.8.0 was updated node by node, and resumed from a brief cut with three witnesses still on 0.8.0. With those and all clocks a day ahead, it made no block and asked for `node accept-clock`. With updated witnesses and all clocks ten years ahead or a day behind, it resumed with timestamps that were right to the second.

## What went wrong

The first version gave the simulated operators no new step. Six tests that recover from old backups then stalled, which is how the last row came to need a line in the manual, a message from `recover apply` and a reason in `node ready`.

A test that kills `node vouch` at each of its first 16 ms no longer reached the word. The first guess blamed the command's wait for the node's state, and polling faster did not help. The test's rounds add up to over 5 minutes on a lone node, so the command rightly refused. Its operator now accepts the clock first.

## What it costs

- A recovery after a reboot of all machines and witnesses takes one more command.
- A chain does not begin until a quorum's clocks agree.
- If a quorum's wall clocks are wrong alike and show an outage of under 5 minutes, a script that vouches without `--outage` accepts them. That includes clocks that stood still through a long outage. At a terminal, the operator is asked.
- A witness's machine that is suspended by its host may count no time meanwhile. Its validator corrects that within 10 s, if it runs.
- A validator of 0.8.0 shows its booted wall clock as a steady one, so more than f of those can still mislead an updated one that has no witness.
