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
commands. [docs/tool-times.md](../docs/tool-times.md) has the current ones. Queries and restarts needed nothing.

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
