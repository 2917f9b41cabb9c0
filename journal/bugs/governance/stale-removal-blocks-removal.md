# An outdated removal kept a member from being removed

Found by a model that wrote none of the code, before the release. A removal was left open, its member was added again, and the chain took protocol 3. Every `remove-members` for that key then exited with 3.

**Cause.** The command trusted protocol 3 to have dropped such a motion, and joined it. But the addition was decided under protocol 2, so it stayed open, and nodes refused its approvals.

**Fix.** Under every protocol the command reads the decisions since an open removal was drafted, also those past the 16 that a view lists. Under protocol 2 it used to start a second motion then, which split the approvals.

**Test.** `test_a_removal_that_an_addition_outdated_under_protocol_2_blocks_no_new_one` and `test_a_removal_is_joined_although_the_listed_decisions_are_all_later` in `tests/test_motions.py`.

**Cost.** A request for each of those decisions.
