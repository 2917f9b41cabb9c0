# A conversion's owner is checked, and a declared change is listed in the state

Up to protocol 5 the state had no record of what an upgrade did to owners. A node [compared the states on both sides](../bugs/clients/k79-history-follows-the-account.md) of a repair or an untried upgrade, and otherwise took the trial's word. Models that tested 0.8.0 showed what that costs:

- Validators reported ready after trying 8% of the items, and `marrow-v2-lossy` gave an account to another key.
- A follower that lacked a header took a repair for a tried upgrade, or a cancelled return for an enacted one, and gave a member another's payments.
- The old state that a node kept for the comparison filled validators' disks, and the chain stopped.
- A restore from an archive compared nothing, and members lost their earlier blocks.

Under protocol 6 a conversion that changes an owner fails, as one that changes money does. Nothing compares, keeps or watches states.

## How the host reads an owner

| Option | Cost for a header | Why not, or why |
|---|---|---|
| The `owner` of the exported row | See below | Every module has it, so it is the fallback |
| A binary export, or the owner beside the holdings | Not built | The released `marrow-v1` can have neither, and most conversions start there. Each path that reads holdings in runs would change |
| **A place in the header, from a custom section** | One comparison of 32 bytes | No call, no gas, and payments get the same check. The host knows `marrow-v1`'s place by its hash, as it knows its buckets |

An offset that the author writes would go stale with the first field that is added behind the owner, which the guide for authors does. So `#[derive(Stored)]` works it out from a mark on the field. A header with fields of varying size on both sides has no place, as in `marrow-jobs`.
0.8.0 ignores the section, so the new modules run there too.

One program ran the same modules under protocol 5, which is 0.8.0's path, and under protocol 6, in turns, 101 times each. It used one thread of a busy 2.8 GHz Xeon and 10,000 accounts without holds, in memory. These are nanoseconds for an account or a payment, as best and median. Compare only within a row, since the machine's speed changed between them.

| Work | Owners are read | Protocol 5 | Protocol 6 |
|---|---|---|---|
| Sweep from v1 to v2 | In place | 909, 994 | 917, 1,002 |
| Fold from v2 to v3 | In place | 1,599, 1,665 | 1,636, 1,687 |
| A transfer, without its signature | In place | 10,669, 12,583 | 10,357, 12,353 |
| Sweep from v1 to v2 | From the new row | 620, 664 | 1,858, 1,945 |
| Fold from v2 to v3 | From both rows | 980, 1,035 | 3,348, 3,425 |
| A transfer | From four rows | 11,094, 17,819 | 16,334, 26,057 |
| Sweep that hands over every account | In place | 563, 982 | 4,140, 7,552 |

So the check costs 1 to 2% of a sweep with a place, and triples it with rows. A first version cost about 40 ns in place, since it copied both keys through the path that rows take.
Rows make a payment half as dear again, and a chain raises its protocol by itself. So the host also knows the places of Marrow's released modules, by their hashes. The exports for calls are not weighed, as they were not under protocol 5.

## Rules that read owners differently

An upgrade that keeps the layout converts nothing, so no check per item can run. To trust the trial would leave out repairs and records that are written after it. To refuse members the blocks before it would bring the old refusal back.
So a layout's first module says who owns a header for as long as the layout lasts, as it does for the cells of registers. The trial also objects to rules that read another owner. The price is that an author's layout of 0.8.0 stays with rows until the next layout.

## Declared changes

| Option | Why not, or why |
|---|---|
| None, and a handover must be a scheduled call | A change of the keys' format would be impossible |
| The module lists the accounts, and block H records them | A bank's merger has millions |
| Carry each change through the notes of the sweep, the stager, jobs and retries | Four paths and their corrections of staged work, for a rare upgrade |
| **Each step compares its headers before and after, and a block those that its calls overwrite** | One rule for every path, and no cost unless a converter declares it. The comparison cannot be staged, so each header weighs more |

A change counts from the block that enacted the converter which made it. Until the new header is stored, the old one shows it, so no answer depends on the cursor. Only the stop of a member's feed at that block needs the whole list, and waits for it.
Three records for an account are about four times its header, so validators count them in the room that they need.

Whether a converter is checked is fixed in the block that enacts it. Otherwise a change of protocol in a migration would park only the accounts that the sweep had not reached.
A return is not checked again, since nothing could repair it. A converted record returns as the bytes that it had, and a written one must keep its owner.

Two calls could hide a change under protocol 5: a payment that changed at most 16 bytes, and any call in a block of a correction. Protocol 6 lists both. A correction that moves an account which its upgrade had not moved is listed at that upgrade's block.

## Upgrades that are already history

`owners/` is only read. An upgrade of protocol 5 counts as tried, dropped or undone only if the state, a header or the history archive shows it. The state alone does so for the latest migration, for an upgrade that brought a new layout, and for a module that never ran.
The rest is refused, which is new in one case: new rules between two migrations, on a node that no longer has that header anywhere.

A tried upgrade of protocol 4 or 5 still rests on the trial's word, and protocol 4 lists no call. To refuse those would refuse nearly every chain its history, so K79 stays open for those blocks.

0.7.0 compared nothing, so 0.8.0 took an untried upgrade of protocol 4 without a file to have moved nothing. Without the comparison, that guess also covered upgrades that a node ran after its update.

| Which untried upgrades of protocol 4 are served without a file | Why not, or why |
|---|---|
| All. Built first | `tests/test_owners.py` showed an account's history follow it |
| Those whose module an earlier release may have built. Built second | An old faulty module went unseen, where 0.8.0 compared |
| None | Every node of a chain with a sound repair under 0.7.0 would refuse for good |
| All, but tools and pools refuse new ones | Followers are updated first, while validators and tools are still 0.8.0's. It would also block a repair during an update |
| **Those that the home had when this release first took it** | No updated node loses an answer, and none guesses where 0.8.0 compared. A new node refuses until it gets a copy of `owners/`, as under protocol 5 |

That height is the one file that a node writes in `owners/`. If the write fails, the node warns and starts, since a full disk must not keep it from making room. It then notes a later height.

## Checks

`engine/tests/engine/owners.rs`, `server/src/routes/feed/owner_tests.rs` and `tests/test_handovers.py`.
[A later test](../runs/trial-of-upgrades-and-owners.md) says how the outside scripts fared. In the first runs all held, two of them adapted, and 133 of 212 MB stayed free in the script for full disks.
