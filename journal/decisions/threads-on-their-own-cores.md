# Whether a pool's threads keep to different cores

**Decision.** The kernel places them. [A patch](../../experiments/pinned-threads) gives each thread of a pool its own share of the cores for the length of a job. Its one live run gained nothing, and no simulator or network test has run with it.

**Pinning mends runs in which a block took up to 1.7 times as long. On real hosts pinning gained about 7%, with much noise, and in one local live run nothing.**

## The problem

`transfer_blocks` on two free cores of a very busy machine often took as much wall time as core time. Samples by core showed both of the block's threads on one core for up to two seconds, while the other idled.
Two threads that only computed for 200 ms, and began on one core, were not parted in 2 of 8 tries. [Real hosts had shown the same](calls-on-real-machines.md), with only the idle-priority thread on the other core.
Both kinds of machine boot with `sched_vcpu_pack=15`. I did not isolate whether that or the load on the other cores is the cause, and an idle machine [did not show it](../runs/cost-of-the-first-fixes-for-0.10.0.md).

| Case | Left to the kernel | Held apart |
|---|---|---|
| `transfer_blocks`, 20 million accounts, wall µs a call. Two alternating pairs, held by `taskset` | 22.3, 17.1 | 13.5, 10.8 |
| Other runs of the same, not in pairs | 25.9, 24.1, 11.9 | 12.9 to 13.9 |
| 60 real hosts in a fold's notice. Half had their two busiest block threads held by `taskset` for six blocks. Median execution time over that before | 1.04 | 0.97, from 0.81 to 1.43 |
| Two live validators side by side, 11 blocks of 20,000 calls, with this code. Median and worst block in ms, one run | 282, 482 | 283, 532 |

The live validator that was left to the kernel had its signatures checked by the idle-priority thread during the block. The other spent 19 ms on them afterwards, and ran the calls 12 ms sooner.
Staging and trials were not timed with it, nor were small blocks or eight cores.

| Option | Verdict |
|---|---|
| Pin each thread to a core for good | Every node on one machine would begin its small jobs on the same core, and later threads would inherit the one core |
| Move the threads apart once, at a job's start | They sleep and wake each other many times in a block, and are placed anew each time. Not tried |
| **A share of the cores for the length of a job, beginning at the core on which the kernel has started that job** | Built. It costs two system calls a thread. With more cores than threads, the kernel still chooses within each share |

**What it can cost.** A thread cannot leave a core that another program keeps busy, until its job ends. The pool's other threads then take its work, but wait for the piece that it holds.
Nothing changes for a pool of one thread, for one with more threads than cores, or where the kernel refuses.
