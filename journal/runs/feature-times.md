# The time that each feature of 0.7.0 takes

Each feature had been timed alone, on the input that it was built for. `scripts/benchmarks/features.py` times them all on one chain, through the command, plain HTTP and the Python client.

## The figures

Each size ran once, with the changes below, on 14 cores of a 32-core AMD EPYC virtual machine, beside other benchmarks. Each of five nodes had two cores and its files in memory, and the clients and PostgreSQL shared four. Blocks took 2 s.
The small chain has 5,000 accounts and 3,300 calls, and the large one 3 million and 502,000. In both, 2,000 of the calls are batches of 16 transfers. Cells give milliseconds for the command, HTTP and Python.

| Feature | Small | Large |
|---|---|---|
| A hold, a capture, a long-lived transfer | One block | One block |
| Adding a key | 3,026; -; 1,132 | 3,025; -; 1,028 |
| Posting the 2,000 batches | -; 215; - | -; 210; - |
| Listing keys | 11; 0.3; 1.0 | 12; 0.3; 1.5 |
| An index: a page of a member's accounts | 13; 1.9; 2.3 | 15; 4.4; 4.2 |
| A sum: its position | 11; 0.3; 0.7 | 12; 0.3; 0.8 |
| The same by TLS | 50; 0.3; 0.5 | 56; 0.4; 0.6 |
| A past balance | 11; 0.5; 0.8 | 12; 0.7; 1.1 |
| A payment by its id | 11; 0.4; 0.8 | 11; 0.4; 0.6 |
| A reference of two calls | 12; 0.4; 0.7 | 12; 0.4; 0.7 |
| That of the batches, of which the command prints 1,000 | 84; 53; 142 | 75; 60; 169 |
| A statement of two calls | 12; 0.5; 0.9 | 11; 0.8; 1.1 |
| That of the batches' payee | 187; 114; 240 | 156; 126; 218 |
| The giant account's, with 2,193 and 43,954 calls | 203; 117; 193 | 953; 887; 1,826 |
| The same by TLS | -; 118; 204 | -; 860; 2,448 |
| A page of the feed | 22; 1.9; 18 | 26; 3.6; 22 |
| The whole feed | -; 37; 141 | -; 1,839; 13,419 |
| The same, confirmed by two of four nodes | -; -; 215 | -; -; 18,100 |
| Filtered by a small account | -; 0.9; 1.3 | -; 356; 360 |
| Filtered by the giant's owner | -; 34; 114 | -; 4,235; 6,478 |
| The same by its certificate | -; 38; 117 | -; 3,630; 4,360 |
| Filtered by an owner with no account | -; 1.2; 1.5 | -; **3,533**; 3,364 |
| The mirror's `init`; its `run` | 345; 513 | 36,504; 50,078 |
| A new follower, until its index answers | 809 | 12,893 |
| `upgrade propose`; `approve`; `upload`; `status` | 1,403; 2,977; 1,967; 14 | 1,389; 2,747; 2,123; 15 |
| `snapshot save`; with `--base`, and nothing changed | 60; 65 | 1,267; 360 |
| `snapshot balances`; with `--owner`; `export` | 715; 638; 624 | 2,443; 3,062; 4,020 |
| `archive check`, of the files that were sealed by then | 195 | 394 |
| `rehearse` and `verify` of `marrow-v4` | 3,266; 2,860 | 84,511; 70,326 |

## What was changed

The gains are from a busy machine, in processor time unless they say otherwise.

| Gap | Cause and change | Before, after |
|---|---|---|
| The mirror slowed with the ledger's size | PostgreSQL's planner read and hashed all balances for each page. It is now told to use the index | For 10,000 transfers among a million accounts, about 1,000 ms and 400 ms in the server. Left alone, it found a better plan after ten pages |
| Half of its parsing | Python looked for cycles every 700 objects. The mirror now does so every 500,000 | 330 to 900 ms a page, and 210 ms |
| `snapshot balances` used one core | It reads parts on all cores | A million accounts on three cores: 3.6 s and 1.3 s of wall time |
| `--owner` doubled that | It read every hold, and looked each header up a second time. It now does neither | 7.3 s and 1.3 s of wall time. Both outputs have the same bytes as before |
| A filter built every call before it dropped it | It looks at the stored postings first | Not measured singly. By account, 543,000 calls a second in an earlier run, and 1.4 million here |
| Python parsed a page for each node that confirmed it | It compares the JSON first | Not measured singly |
| The mirror's `init` kept an index up to date | It builds that afterwards | Not measured singly |

## What is left

- **A filter by owner passes only 120,000 to 140,000 calls a second,** half of what the unfiltered feed gives. It asks the module for each account's owner, and forgets the answers with each block, since a module may change an owner. A bank that has missed a day of standard traffic needs over half an hour.
- Python reads 37,000 calls a second, a seventh of what the node gives, and the mirror stores 10,000.
- `rehearse` and `verify` still miss half of 0.6.0's time. Their profile is flat: 20 to 30% is the modules' code, 9 to 16% the invariants, and 7 to 13% decoding by the schema, which overlaps those.
- Every command that opens a module compiles it on one core, which takes 0.6 s.

## A page among 100 million postings

`statement_speed` had given nothing in 11 minutes. The first guess was a stall in fjall, whose first worker spins while a compaction waits. The profile did not show that. The index took about 14 µs for each of 50 million transfers, mostly in its skip lists, and the example printed nothing until the end.
It now shows its progress. Its blocks also have 60,000 transfers, as 6 s blocks do at 10,000 a second, where they had 10,000. Larger blocks are cheaper, since a busy account gets one record for each block.

One run on two cores, with 20 million accounts, took 8 minutes: 40 s for the seed, and then 111,000 to 138,000 transfers a second with no trend, in 227 bytes each. The 11 GB were on a disk, and fitted in the page cache. A cold page needs up to one read for each call, and was not timed.

| 1,000 requests for Zipf accounts, with no HTTP | Median | p99 | Slowest |
|---|---|---|---|
| A default page, of up to 100 calls | 7.1 ms | 21 ms | 48 ms |
| The largest page, of up to 1,000 | 33 ms | **104 ms** | 136 ms |
| A search by id | 0.2 ms | 4.4 ms | 97 ms |

## The main job

`stepwise demo --validators 4 --accounts 3000000 --rate 3000 --block-time 6s` ran three times for each build, with everything on eight cores and files in memory.
0.6.0 and this build alternated twice on the same cores while the first version ran on others, and in the third round all ran side by side.

| Build | H to F | The whole demo | Slowest block | Finality p99 before; during | Peak memory |
|---|---|---|---|---|---|
| The first version, `d0db50b` | 168, 90, 72 s | 281, 192, 170 s | **2,042**, 1,580, 1,536 ms | 7.2 to 15.2; 7.2 to 7.6 s | 997 to 1,073 MiB |
| 0.6.0 | 12, 12, 12 s | 140, 134, 136 s | 620, 547, 512 ms | 6.5 to 8.2; 7.0 to 7.2 s | 1,074 to 1,128 MiB |
| This build | 6, 6, 6 s | 139, 140, 137 s | 744, 1,240, 550 ms | 6.5 to **12.2**; 6.3 s | 1,407 to 1,523 MiB |

One block is the least that a migration can take, so this size hides any further gain. The demo as a whole is no faster, since it mostly waits for blocks, and a node needs a third more memory. The 12.2 s of the second run were not traced.

## `snapshot save`

An earlier run gave 23 s against 0.6.0's 11 s, while four benchmarks shared one disk. Alone and in turns, on 400,000 `marrow` accounts, this build took 10.2, 10.2 and 9.1 s, and 0.6.0 took 21.1, 18.1 and 18.1 s. Nothing was changed.

## A projection for 900 GB

`whole_job.py local --profile marrow --memory 3 --cores 8` ran once for each size, with `marrow-v2-padded`, which costs Marrow's 120 µs an account. Each tool started cold, with 3 GiB for itself and the page cache.
Each of four validators had eight cores, and one was away. They shared 15 GiB and, through hard links, their cached pages, so **the migration was not shown to exceed its memory.** The disk was not capped.

| Step | 3.60 GB | 5.74 GB | 9.35 GB | Scaled to 900 GB | Its bytes at 300 MB/s |
|---|---|---|---|---|---|
| `snapshot save` | 11.5 s | 4.6 s | 15.9 s | 48, 12 and 26 min | 55 min |
| `rehearse` | 130 s | 105 s | 156 s | 9.0, 4.6 and 4.2 h | 2.8 h |
| H to F | Cut off | Cut off | 54 s | 1.4 h | 50 min to read the state |
| The return with an empty disk | | | 24 s | 39 min | 50 min |
| `verify` | | | 244 s | 6.5 h | 2.7 h |

The largest run passed every check. Scratch space was 0.08 to 0.10 of the state. The host was about half as fast during the smallest run, and withheld 567 processor seconds during the largest.

The middle run had only 230 s left of the machine's time. **The smallest was stopped after 860 s while it still waited for its upgrade, and that is not explained.** Its tools account for 166 s. It was the first to fill the machine's memory, which may have taken minutes, but no logs were kept, so a slow migration is not ruled out.

The conversion that changes every byte got no turn. An earlier rehearsal of it, with no memory limit and no padding, took 113 s for 3.6 GB, which scales to 7.9 hours. Its migration must read and write 900 GB, which takes at least 100 minutes at 300 MB/s.

With `--memory`, the script reports its own ballast as each tool's peak memory, since a child inherits that figure.
