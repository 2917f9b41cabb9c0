# Operators who each gave `--height +N` never joined one motion

Found by a model that wrote none of the code. Four commands exited with 0, and left four motions with one approval each.

**Cause.** Each added N to another height, and only equal actions were joined.

**Fix.** A relative height joins a motion that differs only by being up to N/2 blocks earlier. Any other such motion may mean something else, so the
command refuses and names its height.

**Under protocol 2.** The same, since no rule is involved.

**Test.** `test_operators_who_each_give_a_relative_height_join_and_the_late_one_starts_nothing` and
`test_a_relative_height_does_not_join_a_motion_for_a_much_earlier_one` in `tests/test_motions.py`.

**Cost.** Two who draft before either approval is on chain can still start two motions. Each is told that its motion is undecided, and a repeat joins
the stronger.
