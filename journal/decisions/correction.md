# Correcting a conversion that succeeds and is wrong

## The problem

A trial enacted a conversion that gave accounts a limit of a hundredth of their balance, not a tenth, and paused it after 10 of 5,933 items. The fixed module
passed `runtime check` and `rehearse`, was enacted, and all 3,000 accounts ended with the wrong limit: an item gets the first conversion that succeeds. A later
layout could not be exact either, since the balance of H-1 was gone by then, and could not start before the sweep had overwritten every intact record.

A correction has to be exact from the bytes of H-1, give one result wherever the cursor is, keep final payments, work on validators that joined by state
sync and never held H-1, and be replayed by `verify`.

## The options

| Design | Why not |
|---|---|
| The fix takes over for the items that are still old | The result depends on the cursor, which depends on leaders' clocks. Swept items, and those that payments touched, stay wrong |
| Go back to H-1, and run the calls again under the fix | Outcomes change, so final payments are reverted |
| Keep each old item beside the new one until operators release it | Exact and local, but every migration pays for it: twice the disk, against a bound of 1.3, and state sync carries both. The mistake may also show after the release |
| Validators read H-1 from their own history | A block's result would depend on what a node has pruned |
| Rerun the fix on each converted record | The wrong conversion may have lost what the right one needs. A limit at its floor was ambiguous |
| Upload right records, and overwrite | It undoes every payment since H on those records |
| The same, but the host merges bytes | It knows no fields. Varints move them, and a limit that a call changed in its low byte would get the high byte of another number |
| One motion for each batch of operators' calls | Sound, but 8 KiB for each round of 41 signatures, and nothing shows that the batches are complete |
| **Calls computed offline, committed to by a root, merged by the module** | Built |

## Why that is sound

- **The cursor.** A correction is made of calls, and no call can see the cursor. The wrong converter keeps all items, so every record is wrong in the same way
  until its call runs. A test runs one history with the sweep paused, slow and finished, and compares the rows.
- **Payments since H.** Each call carries the wrong and the right record as of H. If the present bytes are the wrong ones, the right ones replace them. Otherwise
  only the author knows what calls meant: a limit that the owner has set stays, and a count moves by the difference. The SDK's default is to fail.
- **Once, and all of them.** State holds the first call that has not run and up to 128 later ones that have. Calls touch different records, so their order is free
  and no pool has to keep it. A failed call is not counted, and halts the rest until the code changes. Skipping it was the first idea, but then a second
  run would apply differences twice.
- **Trust.** Validators check only the root, as they check only a module's hash. Whether the calls follow from H-1 is checked by each operator before
  signing and by `verify` afterwards. Operators could already run any call, so they gain no power. The host's check on money covers each call.
- **No new entry point.** The merge is library code behind an ordinary call, so the VM, the sweep and the stager know nothing of it.

## What it costs

Nothing until it is used. Then the records travel through the governance share of blocks, 3 MiB each, twice and in hex: about 230 bytes for one of Marrow's headers.
That is 2.5 hours for 20 million headers and 15 for Marrow's 120 million, by arithmetic. A mistake in every memo would take weeks, and there founding a new chain from
a corrected state is the better way. Sending only the bytes that differ, in the transactions' share, would be ten to a hundred times faster, and was not built.

No header shows a correction, so `verify` reads blocks to the tip whenever the running module is not the one that migrated and takes the call.

## What the tools check, and their limits

These details were true when the manual was shortened for 0.7.0, and are too rare for it.

`prepare` fails if the module's conversion gives other rows or answers than the old code did at H-1, so give it the rehearsal's `--accept`. It and `verify` also fail if a call writes:

| `--accept` kind | What |
|---|---|
| `untouched-header`, `-entry`, `-setting` | Anything but its right version, to a record that no call has changed |
| `unnamed-header`, `-entry`, `-setting` | To a record that needs no correction |
| `merged-header.FIELD`, `merged-entry.FIELD`, `merged-setting.FIELD` | Another value to a field that was not wrong. Or, but in an entry, anything but the right one to a wrong field that has not changed |
| `merged-entry-added`, `merged-entry-gone` | An entry that calls had removed, or the removal of one that they had written |

Only the author knows how any other field should merge, and the report names that as not covered.

A record can have its wrong bytes and yet be another, such as a new hold under a released one's id. So `prepare` replays the blocks from the first snapshot to the second, and
notes what calls wrote. A node must still hold those blocks. If none does, `--assume-untouched` takes equal bytes for an untouched record.

Nothing shows what calls write after the second snapshot. **So a correction runs only under the hold that this snapshot has.** `correction propose` and `send` refuse a file if all calls were not held there, or if the hold was lifted
or an operators' call ran since. Nodes refuse those two motions until the correction is finished or stopped. If payments cannot wait, give `--without-hold` to `propose` and `send`:
a record that calls rewrite with its wrong bytes is then overwritten, and `verify` fails and names it.

| If it stops because | Do |
|---|---|
| A call failed on a record that changed after `prepare` | Enact a module that can merge it, and send the same file again |
| The operators passed `correction stop` | Propose the same file again, and send it |
| They stopped it, and lifted the hold | Hold all calls again, and prepare it on a new snapshot. It gets the same root. If `prepare` names records that were rewritten meanwhile, have their owners change them first |
| The correction is itself wrong | If none of its calls has run, stop it. Otherwise finish it. Then prepare the next on a new snapshot: a file fits only the corrections that its snapshot had |
| `prepare` says that the module would leave accounts miscounted | Have its author allow for removed entries. The `marrow-v3-correction` of 0.5.0 does not |
| The file is lost | Run `correction prepare` with the same module. If calls were not held, give it the same snapshots too |
| A call needs a parked item | Repair the item |

- Only the latest migration can be corrected, and each call must keep the money.
- While a correction is unfinished, no other is authorized and the layout does not change, unless it was stopped before its first call. Protocol 3 enforces that, and the hold. Under protocol 2, nodes refuse such
  motions, but a Byzantine leader can take them, so `correction propose` needs protocol 3.
- `export`, `migrate` and `genesis from-snapshot` refuse a snapshot with such a correction, unless given `--skip-correction`. `genesis from-snapshot --correction FILE` runs the remaining calls instead, if the file was prepared on that snapshot or under its hold.
- `prepare` needs as much scratch space as `verify`, and about 64 bytes of memory for each record that was written or corrected since H.
- A call holds up to 128 records and 32 KiB, or one record whose two versions fit 63 KiB. Where a fold misplaced money within an account, that account's wrong records must fit one call.
- A block takes 3 MiB of calls. By arithmetic, 20 million of Marrow's accounts take about 2.5 hours at 6 s blocks. A record stays wrong until its call has run.
- The feed lists a correction's calls with their postings, so members' balances stay right. Before protocol 4 it does not, and by default stops before them. Tell members who keep a copy of other fields to take a new export.

Since protocol 6, [a list of writes](list-of-writes.md) replaces `--without-hold`, and `--assume-untouched` is gone.
