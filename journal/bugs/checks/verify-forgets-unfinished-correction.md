# A later migration's correction excused an unfinished one

Found by a model that wrote none of the code, on 0.5.0.

**How it showed.** A correction never ran, the next layout was enacted and corrected, and `verify` passed.

**Cause.** Only the last correction of the whole audit had to be finished. Nothing kept the layout from changing over one, after which its calls can never run. A correction that was under way in the snapshot itself was not reported at all.

**Fix.** The last correction of each migration must be finished, and one in the snapshot counts. No change of layout is authorized over a correction that is not settled, and no correction while such a change is pending. Protocol 3 refuses the motion, and nodes refuse its approvals under any protocol.

**Test.** `a_later_migrations_correction_does_not_excuse_an_unfinished_one` and `no_change_of_layout_cuts_a_correction_short` in `crates/tools/offline/src/correct/tests/`.

**Cost.** The next layout waits for the correction.
