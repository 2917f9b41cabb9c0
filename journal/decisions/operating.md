# Operating a node: founding, limits and supervision

The tables are arguments: only the choice made was built.

## A ceremony with nobody to trust

`node init` makes every validator's keys in one place, so whoever runs it can sign for all of them.

| Option | Fault |
|---|---|
| Operators mail bare public keys, and one person edits `genesis.json` | A typo or a swap shows only when the chain fails to start, or never |
| A second round, in which each operator signs the finished document | The signatures are checked with the keys in that same document, so a forger who swaps a card signs for it too |
| **Signed cards, each operator finds their own, and all compare the chain id** | It needs one authentic channel, which every option needs |

A card's signatures prove only that it is whole and that its maker holds the keys. The roster exists for the error message: a
count can say that a card is missing, but not whose. Cards are sorted by name, so two people can assemble them and compare.
Names and addresses stay out of the genesis document, whose format is released, and so an address can change later.

## The rate limit

| Option | Fault |
|---|---|
| One limit for the node | A flood of queries spends the operators' allowance |
| One for each address | The same behind a proxy, where everybody has one address |
| A token bucket for each address and kind of work | The table needs a sweeper, or grows with every address that it has seen |
| **A count for each address and kind of work, forgotten every second** | A client can send twice the limit across the edge of a second |

The default has to pass a whole network's traffic from one proxy, so it stops only a runaway client. Fairness between banks
belongs in the proxy, which knows who they are.

`wrk` asked one node for an outcome 917,927 times in 6 s over loopback, and exactly 180,000 were answered. A checked load of 15,000
transfers a second for 12 s, from one address to four validators on one busy machine, had no request answered with 429.

## Slow senders and the upload

Four bodies of 8 MiB, stalled before their last byte, held all the room for governance for 30 s at a time.

| Option | What it costs to keep an upload out |
|---|---|
| Before | 32 MiB every 30 s |
| A least speed for each body | The same: send most of it at once, and the rest at that speed |
| Require an operator's signature first | Nothing can, but it changes a released route, on which anybody may upload the authorized module |
| **The body that has been arriving the longest gives way** | 28 MiB while the largest upload sends its 4 MiB, every time that it tries |

Only governance does this. Among transactions an overload is honest, and pushing out the body that is nearest its end would waste the most work.

## What systemd is told

`READY=1` could wait until the node serves. But a state sync takes hours, and the first validators of a network cannot serve until
the rest start, so the unit would time out and kill a healthy node. It is sent when the API listens, and `STATUS=` carries the rest.

A halted node could exit with a code that the unit does not restart. It stays up, since its dashboard, metrics and peers' requests
are wanted most just then, and a supervisor that is set up wrongly cannot make it loop.

## A key file that others can read

Refusing to start, as ssh does, would stop a validator that ran yesterday, at the moment of an unattended restart, over a leak that
has already happened. Every key is written with mode 0600. One that a copy has opened up gets a warning, and fails `node ready`.

## What was tried, and what was not

Sixty operators went through the ceremony on one machine. Their sixty processes, at 3 s blocks, enacted an upgrade that 41 of them
signed offline, and finished its migration: `STEPWISE_TEST_VALIDATORS=60 scripts/test-outside -k runs`. CI runs five.

Six planted bugs each failed a test in `tests/`: text inserted as markup, a key in a debug log, a renamed metric, a lowered alert
threshold, a proxy that does not require a certificate, and a misspelt setting in the unit.

The unit has not run under systemd as process 1. It passes `systemd-analyze verify`, a test reads the node's notifications from a socket, and
the 71 system calls of a restarted validator, traced for 25 s, were all within its filter. The Grafana dashboard has not been opened in Grafana.
