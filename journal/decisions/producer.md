# One core for block production

## The problem

In 0.4.0 one lock covered forks, drafts and the commit. It was also the scheduler, the stopwatch and the signal that a block was running.
Only a whole node could make blocks, so `rehearse` had a leader of its own, which had drifted. Nothing checked the budget in simulated time.
Staging needed a second kind of work beside blocks, and that lock could not express it.

## Options

| Option | Verdict |
|---|---|
| Finer locks in the node | The simulation runs each blocking call in one instant, so it could not check them |
| A state machine behind a task and a mailbox | The same logic as below. But each read, such as which forks are here, becomes a round trip through threads that also carry votes |
| **A state machine behind one short lock** | Chosen. It only decides, and every job owns its data. Even freeing a fork is a job, since that can remove files |

Only the last was built. One job on a block is out at a time, as before, so the parts of a block's time still add up.

A job tells its machine of each piece of work. With a model of costs in place of the clock, the node's tests check the budget on uneven machines, through a
power loss and with a returning validator, whatever runs them.

## What changed in behaviour

A leader's signature checks at admission left its block's total. They took 253 ms in the median led block of 20,000 calls, beside 628 ms for the rest, in one run on a busy
machine. That work is still done. Nothing else was meant to change, and the node's tests passed as they were.

One of them, on bursts at the pool's door, failed once on the way. It failed on 4 of 10 seeds before the change and on 2 of 10 after, so the fault was the old drain's.
