# The first fixes for 0.10.0: what is open, what was measured and what was not

These are the fixes to 0.9.0's crashes, losses, wrong answers and leaks, and to the weights of a large ledger. Protocol 7 is open. All runs were on one shared machine of 32 cores, often with a load of over 100. Every tester is a model.

## Open

[The README](../../README.md#known-issues) and [the known issues](../../docs/known-issues.md) list the bugs. These matter most:

- **New with these fixes.** On a chain with over 256 long lives from before protocol 6, [ordinary payments outside envelopes get 503](../bugs/privacy/older-payment-ran-again.md#what-it-shuts-out). A sound schedule with a new key [fails its rehearsal](../bugs/checks/rebuilt-schedule.md).
- **Wrong rules that pass.** A rebuilt schedule can list new records at a wrong time. A rule that nothing calls passes. A busy validator samples common kinds, and the verdict is then only a caution.
- **Paying twice.** A retry over HTTP that drops its id; under protocol 6, a leap of the clock or a lying leader; a bank's own copy among over 256 old starts.
- **Disks.** One control [halted once with 30 MiB over the figure](../bugs/storage/used-ledger-fills-ready-disks.md#a-second-cause), which is not traced.
- **Accepted payments that expire** in a correction, or behind a new register.
- **Rows of 0.9.0's limits with neither a fix nor a new test:** L17, L18, L23, L26, L27, L28, L67, L72, L76 and L79.
- **The budget on 60 machines** was not worked on. Neither were the limits other than the large ledger's weights, which only got tests that are expected to fail.
- **The flaky tests.** `any_saved_work…` has a traced fix, and passed 278 of 278 seeds. [The chaos test's cause is not shown](../bugs/checks/chaos-return-beside-other-tests.md).

## Scripts

| Script or group | Result after the fixes |
|---|---|
| `large-ledger-cannot-carry-its-traffic` | Holds: blocks have 670 calls of the 660 that come, and payments wait 1.1 s. Its control holds |
| `failed-calls-outgrow-memory` | Holds: 1,837 MiB after 2.4 million calls |
| A container's limit, a silent validator, a huge weight, a staged sweep | Hold |
| Paying | 15 of 15 hold. Two controls were not run |
| Verdicts, and import and export | 8 and 4 hold, with their controls |
| Disks, privacy, coming back | 7, 6 and 5 hold |
| The runbook | 10 of 11 hold |
| `old-command-cannot-brake-new-upgrade` | Void, since it waits for protocol 6. The changelog has the step |
| `cancel-withdraws-the-raise-instead` | Expected to be void for the same cause. An adapted copy holds |
| `comeback9.py` | Needs `--accept-loss` now |

## Testers

| Tested | New bugs | Fixed |
|---|---|---|
| 0.9.0: clients, tools and a checked record | 6 | 3 |
| The fixes to paying | 5 | 5 |
| To the runbook | 7 | 7 |
| To disks and weights | 1 | 1 |
| To verdicts | 6 | 4 |
| To recoveries and clocks | 2 | 1 |
| To privacy, import and export | 2 | 1, up to 256 starts |

The fixes in the last six rows went to no further tester. No checked record showed a lost payment, a fork or a wrong balance: about 405,000 calls on 0.9.0, and one campaign after the fixes.

## Costs

[The timings against 0.9.0](cost-of-the-first-fixes-for-0.10.0.md) have the method, and predate the testers' fixes.

- A standard call under `marrow-v1` takes 5% longer, in every pair of runs. The other three loads are within noise.
- A small upgrade takes 10% longer from upload to finish, and 3 blocks from H where it took 1. Its p99 of finality is 14% higher.
- A standard call under `marrow-v4` weighs 18% less. Its transfers now take 1.20 times the usual time for their weight, which is the manual's limit.
- A validator is ready after 19 s, where it took 12. A fold under the standard traffic always ends with a caution.
- An export takes 2 to 2.6 times the processor time. An audit's base takes 2.4% more disk. Payment records need room for five days.
- A used ledger can be asked for the room of a second one.
- Members of older chains with their own modules lose their old feeds.

## Not checked

- Anything on several machines, or at Marrow's size.
- The simulator on new seeds, beyond those of the tests.
- Many new tests against the old code. Their scripts failed on it.
- The reading of small parts into the cache, and an error's weight, under a real cap on memory.
- The time of admitting envelopes, and of the search for older copies.
- `paid-ledger-fills-ready-disk` after its fix, and `old-validators-words-prove-no-loss` with the command of 0.9.0.

## Leads, from reading only

- A hurried shadow run samples by the place in the block, so one of two alternating kinds can go uncompared. All schedules count as one kind. A restart forgets blocks that wait for a count.
- The check of the capacity leaves out scheduled calls that the traffic causes. The room for a migration picks large accounts by their number of entries, not their bytes.
- With blocks under 6 s, a sound rerun of a file can be refused as too old. On a successor chain, a file's later record can be forgotten before its first.
- A validator on a full disk that missed a change of roster holds up words. A stranded one with a damaged record never returns.
- A damaged `before/` fails every audit though `backup/` is sound. A capacity that is lowered after the decision repeats no step.
- A repair ends a pause that the sweep made itself. A block's results may pass the clients' 64 MiB at high capacities.
