# A correction was authorized just behind a lift, and overwrote a record

Found by a model that wrote none of the code. Under protocol 2 the last approvals of a lift and of a correction landed in one block. A member then replaced a hold with an equal one.
The operators held all calls again, and `correction send` gave the new hold the old one's memo.

**Causes.** Only pools knew that a lift or an operators' call outdates an open correction, and they judge by the finalized state. And `send` asked only whether calls are held now.

**Fix.** Leaders make that check too, against every decision up to the message, those of their own block included. Such a block stays valid, since protocol 2 is frozen.
`send` checks the decisions since the file's snapshot at every look, as `propose` does.

**Twin.** An old removal of a member could follow a newer addition in the same way, and the same check now keeps it out. Three rules stay with the pools. A leftover cancellation and the removal of a stranger change nothing
if they are decided. A correction that another has followed needs a motion drafted after that decision, which a pool takes only once it has the decision.

**Tests.** The two `no_leader_...` tests in `crates/ledger/engine/tests/engine/races.rs`, and `test_a_correction_runs_only_under_the_hold_of_its_snapshot` in `tests/test_motions.py`.

**Cost.** A file that 0.5.0 prepared does not name its snapshot, so `send` refuses it. Prepare it again, or give `--without-hold`. A leader of 0.5.0 still takes both motions, and then only `send` refuses.
