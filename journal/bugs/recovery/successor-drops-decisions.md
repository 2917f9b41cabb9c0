# A successor chain dropped the operators' holds without a word

A documented limit, which a model that wrote none of the code listed as a bug.

**How it showed.** `genesis from-snapshot` exited with 0, and the new chain ran calls that operators had held. Open motions and a changed block weight went too. So did a pause: the conversion that operators had stopped was run to its end.

**Cause.** A genesis document has no place for these, and the command looked only for a pending upgrade, to mention it.

**Fix.** It refuses, names each, and goes on only with `--drop` and their kinds. The report names them again.

None is carried over. Motions are signed for the old chain id, and changes for its heights and validators. The ceremony sets the weight for the new machines. Holds would need a new genesis format, and need not have one: nobody can sign a call before they know the new id.

**Test.** `a_successor_drops_nothing_of_the_operators_unless_told_to_and_names_it`, in `offline/src/correct/tests/unfinished.rs`.

**Cost.** A script that founds a successor of such a chain needs the option, as the finder's script for [an unfinished correction](../corrections/from-snapshot-drops-correction.md) did.
