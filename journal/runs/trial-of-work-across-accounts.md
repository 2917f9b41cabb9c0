# A new author's trial of work across accounts

A model that wrote none of this code made the trial, first on abfe2fce and then on fef68f21 with the fixes below. It built two upgrades from the guide, on 5,000 generated accounts.

- `levy` indexes accounts by balance, sums each owner's holds, and gives up to two cents of each account to a pot.
- `refund` limits that sum, and pays the pot back by scheduled calls, one cent at a time.

## What held

Both passed `rehearse`. On four validators at 50 transfers a second, one was killed and another emptied during each migration, and `verify` then passed. For `refund` both tools needed
`--accept call.due-unstated`, since an example's pots are empty.

A separate script compared the node's answers with an export. The index had every account in order, every owner's sum matched, and the money equalled that of the genesis. The pot held 4,993 cents
after `levy` and none after `refund`.

Of 15 planted mistakes, 13 were refused before any fix.

| Refused by | Mistakes |
|---|---|
| The build | Nine registers, two with one number, a rate written with a comma |
| `runtime check` and `rehearse` | Cells that trap in a conversion or after a call, an unbalanced gift, a key of the wrong length, an undeclared register, a false `starts_empty`, a redefined sum, a dropped pot |
| `runtime check` | A guard outside `NEEDS` |
| `rehearse` | A scheduled call that always fails |

With scheduled calls that always fail enacted on a network, `load` still passed and `status` warned.

## What broke

- The other two mistakes were [scheduled calls that stay due](../bugs/checks/a-scheduled-call-that-stays-due.md). They now fail.
- [Examples hid a trap in the cells](../bugs/checks/examples-hid-a-trap-in-the-cells.md).
- `rehearse` panicked on a block of scheduled calls. That was already fixed in efc07a23.
- The author had to read source for `Register::pot`, `in_pot`, and the signatures of `header_cells` and `convert_header_in`. The guide now has these. It still leaves `Listed` to the SDK's reference.

Three things remain. `load` reports gifts as wrong balances, an example cannot fill a pot, and `runtime check` lists no registers.

## Not tried

The trial did not convert at a rate, reach the limit on a live network, repair a parked record, use registers of entries, or measure speed.
