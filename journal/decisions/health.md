# True health reports, and a log that holds nothing up

## The problem

A trial of 0.4.0 halted two of seven validators. A healthy node said "hears 6 of 6" and `ready`, and stopping it stopped the chain. The dashboard
said "Payments go on" over empty blocks, gave a time left for a sweep that only parked, stayed green for 16 s without a quorum, and showed a 429
as "Syncing". It also stayed green through a pending, a failing and a lapsed upgrade. Two unread stderr pipes stopped a chain of four.

The reports had one cause: each surface drew its own conclusion from a proxy. Links stood for votes, a falling `remaining` for conversions, and a missing
answer for catching up. The page's script held the only diagnosis, so `stepwise status` and the alerts could not share it.

## Options

| For | Option | Verdict |
|---|---|---|
| The diagnosis | Mend the script, the command and the alert rules, each by itself | Three copies of every threshold |
| | One ordered list of notices, made by the server | Chosen. The others only print it, and a new state needs no change in them |
| Who votes | The signers of the latest seals | A seal holds only a quorum, so the slowest third would always look absent. None comes during a stall |
| | Votes heard lately | Chosen. It also works with peers on 0.4.0 |
| `peers` | Keep it as links, and add a new count | Installed alert rules would stay blind |
| | Let it count voters, and add `connected_peers` | Chosen |
| No margin | A warning beside `ready` | Scripts read the exit code. `node ready` now fails, and `node may-stop` asks only that |
| Names | In the genesis document | It changes the chain id, and a name could never be corrected |
| | In `config.toml` | 0.4.0 refuses unknown keys, so going back would fail |
| | `names.toml` | Chosen. One file serves every home of a network |
| A call's wait | Stamp every call in the pool | Exact, but on the hot path, and blind to calls that never run |
| | Time the 32 lowest ids of each block time, in the server | Chosen. Calls that are overdue count with their age |
| The log | `tracing-appender` | It can be flushed only by dropping its guard, which prints to stdout when it times out. A panic hook and a restart need a flush with a deadline |
| | Make stderr non-blocking | The flag is shared with the shell and the other writers of that pipe, and lines would be cut |
| | A bounded backlog and one thread | Chosen, in 90 lines |

The last line on stdout and the final error can block too, so a node that ends also starts a timer that ends it.

## Found on the way

- A validator that came back halted counted again for some seconds, by the vote that it had sent before it stopped. A vote is now forgotten when its link drops.
- The drill rehearses a fix while calls are held. The rehearsal kept the hold, and failed as if blocks had not kept up. It now lifts holds, as it does a pause.
- Under protocol 2 a receipt holds a code where the API gave only words, so `load` could not check a block in which the host failed a call. Results now carry `coded_error`.

## What remains

- `may-stop` reserved nothing, until [a later fix](../bugs/operations/may-stop-reserves-nothing.md).
- A validator that hangs with its links up counts until its last vote is two views old, about 13 s at 6 s a block. Late blocks show after 10 s.
- `load` knows nothing of holds, so it reports a held call that expires as never run.
- The runtime's own report of a stack overflow or a failed allocation goes straight to stderr.
