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
