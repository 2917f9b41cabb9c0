# The offline tools beside a staged sweep

## The rehearsal's own leader

`rehearse` had 300 lines that planned blocks as the node once did. Every rehearsal of 0.4.0 was 9 to 22% shorter than its live run, with `--real-time`.
It now gives the node's producer a clock, a disk and calls, and decides nothing about a block. [audit.md](../../docs/upgrade/audit.md#how-close-a-rehearsal-comes) has the result.

- **Signatures.** A rehearsal has no member's key, so it can only lead, and a leader checks none. Its machine checks signed stand-ins when the producer
  reports a block's roots, so the pace learns a voter's cost. A second producer as a voter would have staged everything twice.
- **Time.** Its clock runs only during jobs, and skips what a slot leaves idle. So making up traffic takes no time from staging.
- **A slower validator.** The outlook used to feed multiplied costs to a second copy of the pace, which tied it to the pace's inside. It now scales the
  producer's own reports and the time of staging. Running the rehearsal again on a doubled clock would be truer, and take twice as long again.

## What an item costs offline

`migrate` on 3 million `standin` accounts, 5,985,059 items, on two threads. Figures are processor time, user and system, as the median of three alternating
runs on a machine with a load of 60 on 32 cores. They leave out 0.45 s for starting and compiling.

| | Core-µs an item |
|---|---|
| 0.4.0 | 2.1 |
| Now | 1.05 |
| The sweep with its commit: one run of `upgrade_blocks --calls 0 --mode fixed` | 1.0 |

About two thirds of the gain came from taking items from their page to the builder without an allocation, and from reusing the holdings that the converter
had just compared, where the totals had asked the old code again. The rest came from converting in runs, as the sweep does.

That gives up two checks. The totals of a conversion can no longer differ, so `verify` and `rehearse` count the money afresh at F instead. And a fault in
the loop that runs many conversions would now be the same on both sides, so only the VM's own tests hold it against single calls. The reference still shares
no cursor, stager or trie edit with the sweep.

`verify` also runs every block as a validator does, and recomputes the root at F. So it does a sweep, a one-shot conversion and a scan.
