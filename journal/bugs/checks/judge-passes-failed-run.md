# `load --judge` passed the record of a run that had failed

Found by a model that wrote none of the code. A run with `--until-finished` failed because its upgrade lapsed, and `--judge` on its record said that every check held. On many machines that is the verdict.

**Cause.** Why a run was cut short went into the live report only.

**Fix.** It is an event of the record, `cut_short`, and only the judge turns it into a problem. A run with `--until-finished` that a signal stops early has also done less than it was asked to, and fails.

The same tester read two more false passes from the code, and tests then showed both:

- Merged records took one URL for one node and kept its first time on a block, though `127.0.0.1` is another node on each machine. The longest time now counts.
- `digest --compare` counted a node that shared no height with the others as agreeing. Every node must now be linked to the rest by shared heights.

**Tests.** `a_load_that_waits_for_a_migration_gives_up_when_no_upgrade_comes`, `a_pause_excuses_only_the_node_and_the_blocks_that_the_tester_names` and `a_node_that_shares_no_height_with_another_is_not_compared`.

**Cost.** 0.5.0 cannot read a record with the new event. Its own records are read as before, and still lack the reason.
