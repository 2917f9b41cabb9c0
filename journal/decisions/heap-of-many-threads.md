# The heap of a node with many threads

**Decision.** The program allocates with jemalloc, on huge pages, and returns freed memory over a minute. It had mimalloc, and returned none.

## The problem

On [60 machines of 8 GiB](../runs/bad-day-for-0.10.0.md) a node's heap grew for as long as it ran: 2.4 GiB after four minutes, 3.3 after ten, and 4.1 to 6.0 after thirty. The ledger has 3 to 4.3 GB, so it no longer fitted the page cache. In the notice of `marrow-v4` each block made thousands of reads on a disk that allows 3,000 a second. Four validators on one machine had never held more than 2 GiB.

[A sampler of allocations](../../experiments/heap-sampler) on those hosts found **600 MiB live, of 3,700 held:**

| Live | MiB |
|---|---|
| Tiles and their outlines | 231 |
| Branches | 134 |
| The pool's outcomes and forwarded calls | 60 |
| Rings of pages | 42 |
| Blocks, shards and the rest | 133 |

What was held went with the number of threads. After thirty minutes, nodes with 84 to 88 threads held 4.1 to 4.5 GiB, one with 108 held 5.0, and those with 139 to 150 held 5.5 to 5.8. That is about 25 MB a thread.
With 59 peers, tokio starts 60 or 120 blocking threads, and hands work to each in turn, so none ends. mimalloc keeps a page for each size in each thread, of up to 4 MiB, and huge pages make all of it resident.

## Options

Groups of validators ran side by side on the chain after `marrow-v4`, at 3,000 transfers a second. Each was restarted first. About 700 MiB were live.

| Option | Hosts | MiB held after three minutes of load |
|---|---|---|
| mimalloc as it was | 4 | 2,800 to 3,020 |
| At most 12 blocking threads | 6 | 1,970 to 2,610 |
| Each blocking job ends by freeing its thread's empty pages | 4 | 1,970 to 2,330 |
| Or by giving up all its pages | 4 | 1,710 to 2,050 |
| jemalloc on huge pages, returning nothing | 6 | 1,680 to 2,000 |
| jemalloc as it comes | 6 | 1,020 to 1,280 |

These had run for 25 minutes, under two loads of which both left a backlog:

| Option | Hosts | MiB held |
|---|---|---|
| mimalloc as it was | 3 | 4,360 to 5,330 |
| Returning freed memory after 15 s | 2 | 3,870 and 4,570 |
| The same without huge pages | 2 | 2,970 and 2,990 |
| mimalloc 2.0.9 | 2 | 1,550 and 1,570 |
| tcmalloc 2.10 | 2 | 1,560 |
| jemalloc, returning over a minute | 2 | 1,200 and 1,250 |
| The same on huge pages | 3 | 1,390 to 1,500 |

The last four rows had six minutes less. The last round had all 60 hosts, hints, and no backlog. A block's time is given as a share of the same host's under `marrow-v1`, since hosts differ.

| Option | Hosts | MiB held after three minutes: least, median, most | Growth in the last minute, on five hosts | A block's time, median |
|---|---|---|---|---|
| mimalloc without its large pages | 20 | 1,694; 1,830; 2,356 | 120 to 230 MiB | 0.95 |
| jemalloc, returning over a minute | 20 | 956; 1,000; 1,032 | Under 60 MiB | 0.91 |
| **The same on huge pages** | 20 | 1,147; 1,200; 1,240 | Under 60 MiB | 0.95 |

The three times are the same within the hosts' noise. Huge pages stay for the offline commands, which touch gigabytes once. That is a guess: they were not timed without.

## Wrong guesses, and what is left

- I expected a leak in what keeps shards or votes, since only networks with many peers showed it.
- Nine hosts held a quarter more than the rest, and overran in nearly every block of v4. I looked for more clients or another processor. They had more threads.
- Fewer threads alone saved only a third of the waste, and a low limit could let blocking jobs wait for each other for good.
- Widening the sizes of mimalloc's large pages was on main for twenty minutes. It halved the waste, but the heap went on growing.
- mimalloc 2 was nearly as small, and had only two hosts. It would have saved the change of library.
- The simulator and the benchmark programs under `examples/` still use mimalloc, so their times leave out any cost of this choice.
