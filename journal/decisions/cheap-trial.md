# The trial converts in runs, and checks the stored bytes

A validator reports ready only after a complete trial, so the trial is most of the time from the upload to F. In 0.8.0 it cost 3.3 conversions without the shadow run, on half of the cores. On four two-core validators with 4 million `standin` accounts and standard traffic, it did not even finish within the notice that the nodes had asked for.

A profile showed four causes. An interpreter allocated for each struct of each record. Each item entered the modules alone, where the sweep sends hundreds. A piece lasted about 2 ms, and a pause of 1 ms followed it. And the shadow run converted each account three times for each call.

## What changed

| Change | Why this way |
|---|---|
| Fields and invariants are compiled against the stored types | A compiled check only vouches. On any doubt the interpreter decides and words the problem, so there is one way to be wrong, and `Upgrade::cross_check` tests for it, also as the fuzz target `checks`. A new record is checked in one pass, and an unchanged part by comparing bytes |
| Accounts are converted in runs, by the sweep's own paths | `Converter::convert_accounts` makes an `AccountRun`, and `Candidate::check` takes two, whoever made them. So the stager's saved output can take the place of the conversion. An account that keeps its old layout is tried alone, which names the cause |
| Lanes share a piece by the items that they have left | The giant is a twentieth of the items, and in equal steps its lane ended alone on one core |
| Pieces are sized by their time, 40 to 80 ms, on every core | See the wrong guesses |
| The shadow run keeps what it has read and converted | One call's result is the next call's input, and a large account is recognized once a block |
| The notice follows from the capacity | It went by the cores of the node that was asked. A rehearsal now gives it from the module's real weight |

## Figures

All are from a 2.8 GHz Xeon that eight other jobs kept busy, where the same loop's time varied twofold. The staging threads of the same run stand for one conversion, which cancels some of that.

One of four two-core validators, 4 million accounts, 3,000 transfers a second, `marrow-v2`. Each row is one run:

| | Until the trial is complete | Processor time of the trial and the shadow run | Conversions |
|---|---|---|---|
| 0.8.0 | 51.6 s | 40.7 s | 4.6 |
| Now | 13.8 s | 12.9 s | 1.5 |
| Now, again | 8.4 s | 10.5 s | Not measured |
| Now, with no traffic and pieces of a fixed size | 9.5 s | 10.9 s | 1.2 |

The shadow run goes on until H, at about 0.9 core-seconds a block. With a notice of 12 blocks the total was 20.4 s, or 2.3 conversions.

`examples/trial_speed.rs`, on two cores and the same accounts, over two to four runs:

| | Full trial, core-µs an item | Shadow run of 19,800 calls, before it kept anything | After |
|---|---|---|---|
| `marrow-v2` | 1.0 to 1.6, and 2.0 on shared cores | 1 to 2 s | 0.8 to 1.4 s |
| The fold | 1.8 to 2.7 | 2 to 4 s | 1.9 to 2.5 s |
| `marrow-v4` | 1.3 to 1.5 | 2 to 3 s | 0.7 to 1.2 s |

With 20 million accounts the full trial of `marrow-v2` took 20.0 s on two cores, which is 1.0 core-µs an item.

The compiled checks alone took `migrate` of a million accounts from 49.3 to 43.4 core-seconds, which is 3 µs an item. They are now about a twentieth of the trial. The runs and the pieces were not timed apart.

The floor is one conversion less its hashing and writing, since the trial reads, verifies and converts every item too. Only sharing that work with the stager gets below it.

## Wrong guesses, and what is left

- **Pieces that doubled up to a fixed weight.** A slow machine then got pieces of any length. The simulator's slow validators would have shown it, since their time goes by the piece.
- **The shadow run looked small beside the scan.** A call costs as much as 35 items, and 50 in a fold. While the scan runs, it therefore gets about a fifth of each piece, and skips blocks if that is too little.
- **The trial seemed to leave a core idle,** with 1.0 to 1.25 of two. In the run that counted every thread, clients and blocks had the rest, and the node used 94% of both.
- The notice's constants are estimates from these runs. No run has tested them on a minimum machine.
