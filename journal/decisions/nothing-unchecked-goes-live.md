# Nothing unchecked goes live

Up to 0.8.0, a validator reported ready 20 blocks before the lock height with whatever its trial had covered. A model that tested from outside proposed `marrow-v2-lossy` 14 blocks ahead on 2 million accounts.
All four validators were ready after at most 8% of the items, and the upgrade gave an account to another key. No unsafe option was needed. Three more checks only printed their result:
`propose` and `approve` signed for a module that failed `runtime check`, `approve --against` compared with any file, and `rehearse` passed with 1,200 of 1,320 calls failed.

The options that lost were argued and not built, unless a row says otherwise.

## When a validator is ready

| Case | Chosen | Other options, and why not |
|---|---|---|
| An upgrade | After a complete trial, however late that is | The old rule feared that slow machines make every upgrade lapse. But a lapse costs a second notice, and a missed item costs a record |
| A height that is too near | `propose` refuses it, by the node's estimate | The chain cannot refuse it, since the estimate depends on each machine's cores. `approve` does not refuse either: the estimate is about three times the measured cost, so a motion that has waited for signatures can still succeed |
| A restart, or a fetched state | The trial goes on from its stored cursors, on the newest state | Starting again after every skipped block would never end on a large ledger |
| A repair | It is tried on the parked items, again whenever their number changes | It got no comparison at all. A full trial would keep parked accounts waiting for hours, to read items that the repair never sees. Still untried: items that fail only after its lock height, and its calls |
| A return | Ready at once, as before | Waiting would turn 20 blocks of notice into hours, in an emergency. The host has checked each record's way back instead |
| `--unsafe-skip-trial` | As before: the signed terms say that nothing is tried | |
| Protocols 1 to 3 | After the complete trial, the report still waits for 20 shadowed blocks only while 20 are left | Always waiting was built. It made upgrades with a short notice lapse in the simulator, and no number of blocks makes a shadow run complete |

`devnet upgrade`, and with it the demo and chaos, adds the node's estimate to its notice, and lengthens the notice after a lapse. Doubling it took several lapses for `marrow-v2-padded`, whose conversion costs 120 µs, so it goes by the share that was tried. Its wait for a verdict had a deadline of 120 s, which now starts again with each block.

## The module that is replaced

The hash is one more field of the terms, behind a flag bit, so older motions keep their bytes. The chain checks it at the decision. Only one upgrade can be pending, so it then holds until H.
A motion without it is still taken, because a chain raises its protocol by itself while drafts go round. Before protocol 6 the proposal file carries the hash unsigned, which catches a mistake but no forgery.
The pending upgrade drops the field: 0.8.0's program refuses a status with unknown terms, and members may still run it.

Refusing every module that fails `runtime check` would also refuse the runbook's rollback, since `marrow-v2` lacks a call of `marrow-v2.1`. Reviewing the pair in reverse would have passed a module that was built on the wrong base.
So a rollback is recognized by the decision that names it as replaced.

## The way back

A conversion and its inverse can share a mistake, and no trial sees a record that is written just before a return (K88). The host compares each written record's money and exported row, so validators now demand that this shows every field.
They vary each field in the records of the new module's examples, take both versions back, and ask the host's own comparison whether it tells them apart.

| Other option | Why not |
|---|---|
| Demand every field, with no exception | No row shows `hold_counts`, so `marrow-v4` would lose its way back. An invariant fixes that field by the account's entries, so it holds nothing that could be lost. Such a field is left to the rehearsal and the return's trial, like any field in a forward conversion |
| Vary the old layout's records | It needs the old module's schema, which the oldest lack, and it counts fields that no call can change while the upgrade is provisional |
| Vary real records | A ledger without holds would show nothing about the first hold |
| Have the host compare stored fields by the schemas | It makes the schema a part of consensus, and costs every write two decodings |
| Hold all calls during a return's notice | Payments must go on |

## The rehearsal's traffic

It fails if over half of its calls fail. "None succeeds" would have passed the reported case, where the holds ran and no transfer did.
The first version also failed two older tests, in which the caller had accepted that very failure, or had recorded only an overdraft. So accepted failures do not count, and neither does a run with no generated traffic.
