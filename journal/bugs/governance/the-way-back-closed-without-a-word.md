# Three wrong answers around the way back

[An independent trial](../../runs/trial-of-the-way-back.md) found them.

1. `verify` and `rehearse` swapped "was" and "is" for a return. They compare a return as if it were the upgrade, because only the old code's queries and fields must survive it.
   That stays. The comparison now has a direction, which orders the values in every finding and turns kinds such as `-gone` and `-added` round.
2. Only `propose` and an online `approve --code` said that a motion closes the way back. A motion alone cannot tell, since that depends on the chain. So the drafter writes it into the
   proposal file, an online `approve` asks the chain, and the status asks the engine what enacting the pending upgrade would do. A refused `return` names what closed the way.
3. `propose` signed a change of layout during a migration, on the guess that the migration might end before the last approval. If it did not, the refused decision voided a drafted return.
   Waiting costs only time, so `propose` now refuses.

The tests are in `cli/tests/upgrade_day/way_back.rs` and `offline/src/rehearse/tests/way_back.rs`.
