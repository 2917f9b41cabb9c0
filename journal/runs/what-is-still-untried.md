# What 0.7.0 had never tried, and what still is untried (K156, K167, K168)

## Runs that had overrun

Each ran once, on 24 of 32 cores, beside compilers and other networks. The build was of shortly after 28fd5062, so it lacks the later changes to the pace.

| Run | The machine's load | Result |
|---|---|---|
| `chaos` | 179 to 302 | **Failed:** 7 overruns of the 333 ms budget, the worst 806 ms |
| `chaos --witnesses` | 302 to 489 | **Failed:** 8 overruns, the worst 479 ms |
| `outage.py` | 179 to 242 | Passed, with no overrun. The slowest of 476,392 payments took 102 s, and none expired |

Neither `chaos` had another problem, and none of those blocks waited for staging. At such a load they show nothing about the budget. A run on idle cores is still owed.

## Tried since, on real processes

Models that wrote none of the code tried all but the last row. These are their own reports.

| Subject | Result |
|---|---|
| Proofs across an update, a protocol, a roster and two losses | Held |
| Privacy with parked accounts, in a sweep and in a fold | Held in 1,512 requests, of which none met a converting account |
| Privacy in a correction and a recovery | [Held](fourth-outside-tests.md) |
| Torn sectors | Held in 38 power losses with slow flushes |
| Witnesses that lose power together | Held in six states of a small network |
| Recoveries of seven validators | Seven held. Further ones, with kept blocks and second drafts, found bugs |
| A recovery at a change of protocol | Held three times: all four machines lost their memory and two their disks, at H - 3, H - 1 and H |

## Still untried

| Subject | Why |
|---|---|
| Containers, and systemd as process 1 | The machine has no container engine, and another init |
| A return on a bad day, and witnesses losing power at scale | They need separate machines |
| arm64 | The machine has no such processor, and its Rust has no such target. Emulation was not tried |
| Long fuzzing | No cores were free |

A recovery beside 0.6.0 can no longer happen, since its validators are refused.
