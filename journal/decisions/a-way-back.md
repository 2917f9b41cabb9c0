# A way back from an upgrade

## The problem

After H, a change of layout could only be repaired or corrected. Both need a new module from its author, and a correction holds all calls while it runs, for about 2.5 hours on 20 million accounts.
Operators need a remedy that takes no author, holds no payment, and is sure to work.

## The options

| Design | Verdict |
|---|---|
| Publish the old rules under a higher layout | It works today, but only after F, under a new hash, and its conversion can fail |
| Store both forms of each record until confirmation, as pgroll does | It doubles the state and the writes of the busiest period |
| Revert when asked, and fail on what does not fit, as Vitess does | The remedy could fail just when it is needed |
| An inverse that only rehearsals check | A return leaves unswept items alone, so one lossy record makes its result depend on the cursor |
| **An inverse that the host checks on every conversion and every write** | Chosen. A return is the same migration with the layouts swapped, so the sweep, the stager, the pace and state sync needed no change |

Only the last was built. A model had checked it first, on 3,000 random histories.

## Smaller choices

- **The mode is in the terms of `Action::Upgrade`,** in the byte that held `skip_trial`. New actions for a provisional upgrade and a return would have needed a case wherever the code, the drafts and the judges follow an upgrade.
  A return has its own mode, so that signers read "return", and `upgrade propose --code old.wasm` is never one by accident.
- **An export marks the inverse, and no flag of the manifest.** 0.6.0 refuses unknown flags, and must still accept the new `marrow-v2`.
- **The way back is appended to the system record.** A query needs it to convert, and a record of its own would have been missing from every proof of 0.6.0.
- **A repair that is enacted after the confirmation has no round trip.** The model kept that check. But if the first inverse wrongly accepts a record, no repair can pass the round trip, and the item would stay parked for good.
- **A module without an inverse closes the way only before F.** The model closed it afterwards too, though such a module then converts nothing.
- **A new layout confirms the provisional one.** Refusing it would have cost one more motion and prevented nothing, since the same quorum signs both. `runtime check` and `propose` say so.
- **The scaffold's inverse is `lossless`.** A plain copy of the old fields would silently drop whatever the author adds, such as `frozen`. A pattern that names every field would make the compiler ask, but break the steps of 0.6.0's guide.
  `lossless` converts the result again and compares, so an added field is refused until its author decides to drop it.
- **A hold on one kind of call does not keep `marrow-v1` from returning.** Validators refuse code that cannot name the calls inside a call while such a hold is in force, and v1 is older than that export.
  So the obvious emergency steps, to hold transfers and return, would have lapsed. v1 has no nested calls, and is known by its hash.
- **`Audited` is the hook on written records.** The check of totals keeps each write's holdings, and `calls/logic.rs` runs further checks on them. Registers and postings can start from the same.

## Cost

`scripts/benchmarks/provisional.py` ran three times at `aeaa6595`, on two cores of an idle AMD EPYC. Each run is the median of three pairs. A call's cost leaves out its signature, so its share is overstated.

| Core-ns | Final | Provisional | More, in each run | Limit |
|---|---|---|---|---|
| A conversion of `standin` | 766 | 978 | 26%, 34%, 27% | 60% |
| A conversion of `marrow` | 2,415 | 2,786 | 13%, 21%, 23% | 60% |
| A call on `standin` | 15,501 | 17,246 | 3%, 13%, 14% | 15% |
| A call on `marrow` | 10,858 | 11,988 | 4%, 16%, 17% | 15% |

A conversion makes one more entry into a module, on top of three: with equal bytes, the old holdings need no second look. A transfer made four more, which was too near its limit.
It now reverts all its writes in one run and audits them in another, with the same gas and the same headers. In profiles that halved the host's part of the check, which is under 2% of a call. The modules' own time stays.

## Planted mistakes

The simulator's `returns` checker keeps books that know each module's bugs. It shares no code with the engine's inverse, unlike `verify`, which would repeat a mistake in it.
Each mistake of `experiments/planted-bugs/way-back.patch` was run from seed 0 up, and the same seeds pass without it. The first nine are the model's mistakes about returns. Its others concern registers, which do not exist yet.

| `PLANT` | Mistake | First failing seed | First finding |
|---|---|---|---|
| `holdings` | The inverse's holdings are not compared | 0 | `returns` |
| `newest` | The newest inverse goes first | 0 | `once` |
| `writes` | Provisional writes are not checked | 0 | `returns` |
| `no-trip` | The round trip is left to rehearsal | 0 | `returns` |
| `trip-ends` | The round trip ends at confirmation | 0 | `returns` |
| `one-way` | A repair with no inverse leaves the way open | 2 | `returns` |
| `confirm` | A confirmation is taken while a return is pending | 1 | A panic at R |
| `counts-parked` | A return counts parked items | 0 | `once` |
| `cursor` | A return keeps the cursor | 0 | `once` |
| `lists-parked` | A return keeps the list of parked items | 0 | `halts` |

## What went wrong

- The first `marrow-v2` with an inverse did not list the inverse's error in its `upgrade.toml`, so `rehearse` and `verify` failed it. The engine's tests do not run that review.
- The checker first failed three of eight seeds. It expected a hold to be parked whose memo an earlier return had already changed, and which therefore passed the round trip. The engine was right.
- A rehearsal's count of a block's items underflowed at a return before F, where the counters start again.

## The cost once items were cheaper

At c2547d5c a provisional call cost 3.4% more on `standin`, and **24.5%** more on `marrow`, against a limit of 15%. A conversion cost 14% and 38% more.

## Corner cases of a return

These details were true when the manual was shortened for 0.7.0, and are too rare for it.

| On | The node checks that | Otherwise |
|---|---|---|
| Every conversion | The inverse gives back exactly the old bytes | The item is parked, intact |
| Every record that a call writes | The inverse accepts it, the old code finds the same money in the result, and converting the result gives exactly the written bytes | The call fails with `the upgrade is provisional, and this call cannot run until the operators confirm it` |

| The next module | The way back |
|---|---|
| Changes only the rules | Stays open. A return undoes both upgrades |
| Converts the same layouts and has an inverse, as a repair should | Stays open. Its inverse gets only the records that every earlier one refuses |
| Is a repair with no inverse, and is enacted before F | **Closes.** Nothing checks what that module converts |
| Changes the layout again | **Closes.** If that upgrade is provisional, it has its own way back |

`upgrade propose` warns when a module would close the way, and notes that in the proposal file, so `upgrade show` and an offline `approve` warn too. No signature covers the note: an `approve` that
contacts a node checks for itself, and needs `--code` to judge a repair. Once such an upgrade is pending, the status shows its height as `provisional.closes_at_height`.
Propose a repair with `--provisional` to have the chain refuse it if it has no inverse.

- A new migration starts at the first key, and `migration.is_return` is true. Its `total` counts only the items that had reached the new layout.
- It parks nothing, and items that were parked can be used at once.
- It is not paused, even if the first migration was. It can be paused and paced as usual, and takes `--items-per-block`.
- Holds on calls stay in force until they are lifted.
- `layout` in the status falls. A waiting transaction whose call the old code lacks ends as `failed`.

`upgrade confirm` holds from the block after its decision, and cannot be undone. It is refused while a return is pending.
Items that were parked for their round trip stay parked. A repair that is enacted after the confirmation converts them without that check.

- Two mistakes can cancel. A conversion and an inverse that both swap two fields pass the round trip, and garble the records that were made after H. `rehearse --provisional` and `verify` see that, since they compare the old code's answers after the return with the new code's before it.
