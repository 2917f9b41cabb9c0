# Benchmarks of earlier versions

[docs/performance.md](../docs/performance.md) has the current figures and the method. These are the ones that they replaced.
[first-version.md](first-version.md) and [sixty-validators.md](sixty-validators.md) have more. The machines were AMD EPYC virtual machines.
Between separate ones, packets were up to 60,000 bytes and an fsync took under a millisecond, and both flatter latency.

## 0.3.0 against 0.2.0

The two ran alternately on an idle machine, with `scripts/bench upgrade --accounts 4000000 --cores 2`.

| | 0.2.0 | 0.3.0 |
|---|---|---|
| Enactment to finish | 66, 66, 66 s | 78, 84, 72 s |
| Finality p99 during the migration | 7.0 to 8.4 s | 6.9 s |

Every check held, and the slowest block took 1,621 ms. So 0.3.0's migration took about 18% longer. [pace.md](pace.md) has what its margins cost.

## Marrow's size, on separate machines

Four validators each had an 8-core machine, with a limit of 4.4 GiB that included the page cache, and started cold. Each size ran
twice: at commit 5cea3ea, and then at 84ab9e8. In the second series one machine took up to twice as long for a step as another, and
the slowest validator sets the pace. Each cell gives both runs.

| | 350,000 accounts, 2.5 GB | 700,000, 5.1 GB | 1.4 million, 10.2 GB |
|---|---|---|---|
| Enactment to finish | 78; 108 s | 132; 156 s | 234; 367 s |
| Blocks of headers, blocks of holds | 7 and 6; 12 and 6 | 13 and 9; 17 and 9 | 26 and 13; 44 and 17 |
| Marrow, projected by accounts | 7.4; 10.3 h | 6.3; 7.4 h | 5.6; 8.7 h |
| **Marrow, projected by bytes** | 7.7; 10.6 h | 6.5; 7.6 h | **5.7; 9.0 h** |
| Slowest block | 1,594; 1,429 ms | 1,683; 1,431 ms | 1,655; 1,607 ms |
| Finality p99 during the migration | 6.6; 6.6 s | 6.6; 6.6 s | 6.6; 9.1 s |
| Finality p99 in the worst ten blocks | 6.6; 6.8 s | 12.7, before the enactment; 6.8 s | 7.6; 12.4 s |
| A node's peak memory | 2.2; 2.2 GB | 2.5; 2.6 GB | 2.9; 2.7 GB |
| Bytes written for each byte of state, history included | 1.13; 1.23 | 1.14; 1.17 | 1.15; 1.24 |
| Peak disk without history, second run | 2.7 GB | 5.7 GB | 11.0 GB |
| `stepwise migrate`, and how many times longer the live runs took | 12 s: 6.5; 9.0 | 32 s: 4.2; 4.9 | 40 s: 5.9; 9.3 |
| Reading, hashing and writing the same files, and likewise | 2.0 s: 39; 54 | 5.0 s: 26; 31 | 4.9 s: 47; 74 |

In all six the roots agreed, no block passed the budget, and nothing was refused, lost or wrong. `verify` finished once, at the smallest
size, and matched the offline root. The last two rows ran once each, on 8 threads and under the same limit.

On equal machines the padded conversion took two thirds of the time, at about 55,000 accounts a block. That alone projects to 3.6 hours.

## 15,000 transfers a second, on separate machines

20 million `standin` accounts, on four validators with an 8-core machine each and no added delay. One run, at commit d68cc71.

| Measure | Result |
|---|---|
| Enactment to finish | 186 s, 31 blocks of about 100,000 calls each |
| Block work: median, p99, slowest | 1,154, 1,747, 1,894 ms |
| Finality p99 during the migration | 9.7 s, against about 8 s in the ten blocks before it |
| Transactions | 4,875,798, all final. 92,712 were refused at first, all in the chain's first 10 s |
| A node's peak memory | 3.2 GiB |

Nothing was lost or wrong, and `verify` passed. The rate held, but transfers were about a fifth slower at p99.

## On one busy machine

Each row is one run of `scripts/bench upgrade` at commit 6090a67. The validators shared one disk, and other work kept the 32 cores at a
load average of 20 to 70. In all three the roots agreed, the offline root matched, and no answer was wrong.

| Transfers a second | Cores each | Accounts | Items a block | Slowest block | Finality p99 before / during | Refused |
|---|---|---|---|---|---|---|
| 3,000 | 2 | 10 million | 909,000 | 1,729 ms | 8.5 / 6.9 s | 0 |
| 6,000 | 6 | 6 million | 1,199,000 | 1,717 ms | 9.8 / 7.2 s | 0 |
| 15,000 | 6 | 6 million | 99,000 | **2,388 ms** | **45 / 552 s** | **85%** |

At 15,000 on those shared cores the median block carried a quarter of the traffic, and 46 accepted transactions expired.

## Against the Polkadot SDK

Each figure for the SDK is the best of three runs. The second row is of commit 8d8adf4.

| Where | The SDK's items in 2 s | Our items a block | Ratio |
|---|---|---|---|
| Two cores of one validator of the 3,000-a-second run above, just afterwards | 81,000 | 909,000 | 11.3 |
| A spare 2-core machine of the 60-validator run | 57,000 | 667,000 | 11.7 |

The targets keep the higher 83,000, which came from a faster machine.
