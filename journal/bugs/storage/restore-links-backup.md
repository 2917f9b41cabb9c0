# A restored node shared its files with its backup

Found by a model that wrote none of the code, on 0.7.0. One bad sector would have damaged both (K65). Nobody reproduced that.

**Cause.** A restore within one filesystem made hard links.

**Fix.** It copies, unless it is given `--link`. Seeding links only a genesis folder.

**Test.** `test_a_conversion_of_every_byte_and_a_second_backup_take_little_room`.

**Cost.** A restore needs the room and time for a copy of the state.
