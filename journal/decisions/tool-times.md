# The time that tools take

## The problem

The tools were called parallel because each had a `par_iter` in it. Nobody had divided processor time by wall time.
`scripts/benchmarks/waits.py` does, for every command, and also notes the longest gap between two lines on stderr.
At commit c00360a, with a million `standin` accounts and 26 cores allowed:

| Command | Wall | Cores used | Longest silence |
|---|---|---|---|
| `genesis generate` | 11.7 s | 0.7 | 10.3 s |
| `genesis import`, in four forms | 5.8 to 8.0 s | 1.5 to 2.0 | All of it |
| `export` | 2.2 s | 1.7 | All of it |
| `rehearse` | 10.5 s | 3.2 | 9.9 s |
| `load` for one second | 12.8 s | 0.4 | 7.4 s |
| `snapshot save`, state sync, restart | 0.6, 1.3, 0.9 s | | |
| A query over HTTP | 0.5 ms | | |

Unless it says otherwise, a figure here is from a shared 32-core virtual machine at a load of 20 to 100, so wall times only rank the
commands. [The last section](#the-figures-of-040) has those of 0.4.0. Queries and restarts needed nothing.

## Rows crossed threads one at a time

Each tool is a reader, parallel work, and a writer that needs key order. In the profile of `generate` the runtime had
22% of the samples. Most of the rest was allocating, copying and freeing a few strings for each row. Single threads also
split CSV cells, looked up owners, wrote the sort's runs, merged them and freed every row, and the workers waited at a
barrier for each batch.

| Option | Outcome |
|---|---|
| **Pass one packed buffer for each 256 KiB of rows, through an ordered queue with no barrier** | Chosen. The serial ends allocate nothing for each row, and one function serves every tool |
| Sort by dealing rows into buckets of key prefixes, with no merge | Not built. A giant account has one prefix, so its bucket still needs an external sort |
| Let `generate` encode items itself | Not built. It would save at most the runtime's share, now 40%, and would be a second copy of the layout |
| Hard links in place of copies of a state | Not built. One damaged file would then damage a snapshot and the node restored from it |

Two million accounts, one run each, c00360a against ce54b93. Both gave the same roots, and the same first 50 MiB of each export.

| Command | Wall before, after | Processor before, after |
|---|---|---|
| `genesis generate` | 8.4, 2.6 s | 13.2, 8.1 s |
| `genesis import`, JSON Lines | 10.1, 1.5 s | 17.2, 12.4 s |
| `genesis import`, CSV | 5.2, 1.5 s | 20.2, 10.7 s |
| `export`, JSON Lines | 1.3, 0.4 s | 8.8, 4.1 s |
| `export`, CSV | 1.8, 0.7 s | 11.9, 7.7 s |
| `migrate` | 1.4, 1.3 s | 7.0, 6.5 s |
| `snapshot save`, two runs | 2.3 and 1.4, 0.4 and 0.6 s | 6.5 and 5.1, 3.0 and 2.8 s |

## The other costs

| Cost | Change |
|---|---|
| `generate` hashed every id in each pass of 4 million accounts: 239 times at its limit | It keeps the first byte of each key, and hashes an id twice |
| `export` found each hold's account from the root, through the cache | It reads the headers alongside, since both are in one order |
| `load` and `rehearse` put every account that was among the best so far through the runtime and a tree map | Ranks are uniform, so they read only the span of ranks that will hold enough |
| A download hashed each chunk, and wrote each checkpoint, under one lock | Both happen outside it. Checkpoints are half as large, since two are in memory |
| A folder's 4,000 keys were synced in a row: 1.5 and 1.6 s | 32 at once: 0.5 and 0.6 s |
| A meter printed only when something was counted, and each stage restarted its clock | It ticks by itself, on one clock for all stages. A copy's progress is the size of its target |

## Wrong guesses

- I expected `migrate` to gain as import did. It did not. On this machine `dd` wrote 2.1 GB at 320 MB/s, nearly all of it system
  time, so `migrate`'s 3 GB cannot take much under 10 s. Packing its items earlier gave 6.9 and 10.3 processor seconds against
  8.2 and 8.1, which shows nothing.
- Huge pages seemed the cause of the 9 to 18% of samples that zero memory. Without them the peak fell by 300 MiB on 26 cores, but
  processor time did not. They stay on.
- I took the silent start of `generate` for the first sort. It was the key files.

## What is left

The gain is mostly in using many cores. On two idle ones, generating 20 million accounts still takes 68 s, and the profile is flat
outside the runtime.

An account's holds are imported in order, since each changes its header. So the giant account runs on one core. Splitting it
would need an entry point that joins two headers, which released runtimes lack.

## Figures of 0.2.0 that were not renewed

At 2 million accounts, at commit af60563 on the shared machine, in seconds, cores and MiB: `verify` of 145,711 calls 6.7, 5.7, 1,135;
`snapshot status` under 0.1, 8.6, 140; `snapshot restore` 0.4, 2.1, 240; `export` of a mid-migration snapshot 0.8, 13.5, 583.
On an 8-core machine, `verify` of the first run on 60 validators took 77 s, for 20 million accounts and 1.6 million calls.

## A restart at 20 million accounts

**A validator is ready 2.4 to 3.8 s after its start**, against a limit of 20 s and a goal of 10 s. This was timed apart from the
benchmark, just before commit c08aa9e, on the shared machine at a load of about 31. A devnet with 6 s blocks carried 3,000
transfers a second for 102 blocks, which fills the window of recent outcomes. In mid-migration one validator was then killed three
times with `kill -9`. Each time its files were dropped from the page cache, and it was started on two cores and polled at `/readyz`.

## The figures of 0.4.0

```sh
scripts/bench tools nodes --accounts 20000000      # runs 2 million accounts, then 20 million
scripts/bench tools --profile marrow --accounts 200000
```

Each size gets a fresh seed, and every import must give the generated root. Each figure is one run on 16 cores of an
AMD EPYC virtual machine, with syncs on and the input in the page cache. Other jobs used its other 16 cores and its disk at times.
Cells give seconds, cores and MiB: *cores* is processor time over wall time, and *MiB* the peak memory.

Long commands show a bar on a terminal, and write a line every 3 seconds to a log. None below was silent for more than 4 s.

### Without a network

| Command | `standin`, 2 million | 20 million | `marrow`, 20,000 | 200,000 |
|---|---|---|---|---|
| `genesis generate` | 2.2, 5.8, 572 | 15.4, 7.4, 632 | 0.4, 4.0, 420 | 1.9, 6.1, 465 |
| `export`, JSON Lines | 0.7, 9.9, 352 | 4.1, 14.5, 414 | 0.3, 3.4, 422 | 1.1, 8.4, 525 |
| `export`, CSV | 1.1, 11.5, 330 | 7.7, 15.4, 352 | 0.3, 4.7, 432 | 1.2, 9.4, 454 |
| `genesis import`, JSON Lines | 2.6, 6.7, 692 | 20.9, 7.1, 797 | 0.6, 4.8, 614 | 5.5, 5.9, 908 |
| The same, shuffled | 3.3, 6.0, 708 | 30.9, 6.2, 891 | 0.6, 3.9, 584 | 4.2, 6.5, 869 |
| `genesis import`, CSV | 2.4, 6.1, 711 | 21.4, 6.7, 983 | 0.7, 3.7, 590 | 5.4, 5.5, 885 |
| The same, shuffled | 3.7, 5.4, 811 | 20.6, 7.0, 979 | 0.8, 4.0, 578 | 6.0, 6.8, 848 |
| `migrate` | 1.7, 6.9, 467 | 10.6, 9.3, 543 | 0.9, 2.3, 401 | 2.5, 5.3, 474 |
| `rehearse` | 10.4, 7.1, 1,071 | 54.6, 10.1, 2,077 | 3.7, 3.2, 715 | 11.3, 5.8, 1,795 |

### With a network

Four validators with 2 s blocks shared the 16 cores with these commands.

| Wait | `standin`, 2 million | 20 million |
|---|---|---|
| `devnet up` | 3.3, 2.1, 332 | 9.2, 6.8, 350 |
| `node seed` | 0.6, 1.3, 131 | 2.1, 5.3, 179 |
| `load --duration 1s`, from start to report | 6.4, 1.4, 733 | 8.1, 2.0, 692 |
| `snapshot save`, in mid-migration under load | 0.8, 7.7, 897 | 6.6, 4.8, 1,061 |
| State sync of an empty follower, likewise | 2.2, 2.5, 974 | 16.8, 3.1, 1,650 |
| A validator's restart after `kill -9`, likewise, with a warm page cache | 1.5, 0.9, 392 | 2.3, 1.3, 762 |
| `load --judge`, 159,000 and 769,000 calls | 1.1, 1.6, 284 | 5.5, 1.5, 774 |
| `verify` of that run | 8.6, 4.7, 902 | 69.9, 5.2, 1,143 |
| `snapshot status` | 0.1, 6.0, 104 | 0.3, 13.4, 109 |
| `snapshot restore` | 0.4, 1.9, 183 | 1.7, 3.6, 243 |
| `export` of the mid-migration snapshot | 1.5, 9.0, 347 | 8.3, 14.5, 431 |

**At 20 million, two block times passed the budget of 666 ms**, so the benchmark exited with 3. The first was 818 ms, on the validator
that it kills and restarts. The cause was not found. Every other check held.

Reads were timed among 20 million accounts, in mid-migration at 3,000 transfers a second: 300 over one connection, and 5 commands.
Cells give milliseconds.

| Read | Query: HTTP median, p99 | `query` | Proof: HTTP median, p99 | `proof get` |
|---|---|---|---|---|
| A random account | 0.5, 4.5 | 18 | 3.2, 6.6 | 593 |
| The giant account | 0.3, 1.0 | 16 | 3.5, 7.8 | 696 |
| One of its hold ids, present or not | 0.4, 1.6 | 17 | 3.9, 7.1 | 844 |
| A page of 100 of its holds | 3.9, 8.5 | 22 | 12.5, 19.4 | 677 |

`proof get` compiles the runtime each time. A page of 1,000 calls of the feed takes 2.3 ms, 4.3 ms at p99, and 22 ms by command.
