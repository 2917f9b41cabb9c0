# Open motions outgrew the system record

Found by a model that wrote none of the code. With 60 operators and 480 open motions of 8 KB, a valid approval halted whichever validator led.

**Cause.** All open motions were in one value, and the store takes 4 MiB. The record of decided subjects had the same fault, at about 85,000 unexpired
calls or changes of members.

**Fix.** Protocol 3 stores the open motions in parts of 1 MiB. Past 65,536 subjects it forgets the single ones, and voids the motions that were
drafted before. A limit alone was rejected: whatever room it reserves, a minority of a large roster can fill it, and a hold then waits for a day.

**Under protocol 2.** Pools refuse, and leaders leave out, an approval that would not fit. A deciding approval always fits, and small motions have 128
KiB to themselves.

**Test.** `open_motions_never_outgrow_a_record_or_keep_a_hold_out` and `decided_motions_never_outgrow_a_record_and_none_is_replayed` in
`engine/tests/engine/brakes.rs`.

**Cost.** One look-up in each block. Open motions are still encoded in every block, and only their bound of 8 for each operator limits that work.

The other records that a motion can enlarge were checked by reading. An epoch passes 4 MiB only at about 8,000 validators or 130,000 operators, and
has no guard.
