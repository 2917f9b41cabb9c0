# `rehearse --recorded` compared no call if the first block was empty

Found by a model that wrote none of the code. A rehearsal passed with no warning, though its own report showed that all 185 replayed calls had failed.

**Cause.** Only the first block's calls were put to both modules. The warning of no traffic counted the calls of all blocks.

**Fix.** The comparison takes whole blocks until it has 18,000 calls, and reads recorded blocks on if the migration ends sooner. It runs them in as many blocks as they need: those that did not fit into one
had been dropped without a word. The report counts the calls that were sampled, recorded and compared. `--recorded` fails if the node has no call to give, where generated traffic used to stand in silently.

Comparing each replayed outcome with its recorded receipt lost: a rehearsal cuts blocks differently and replays no operators' calls, so right modules would differ.

**Tests.** `recorded_calls_are_compared_however_late_they_come` and `a_rehearsal_that_was_to_compare_calls_and_compared_none_fails`. The test of `--accept` counts the calls of every block now, not of the first.

**Limit.** The new side takes no sweep steps, so in a fold the calls on a large account are not compared. A warning counts them.
