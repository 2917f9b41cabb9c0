# A newcomer that had died still counted as ready

Found by a model that wrote none of the code. Two newcomers were killed 40 blocks before the lock height. The change locked in, and stopped the chain.

**Cause.** A report was made once, and counted for ever.

**Fix.** Under protocol 3 every "ready" is set aside 20 blocks before the lock height, and must be confirmed. The confirmation is signed under another
name, so a replay of the first report confirms nothing. Taking reports only in that window was rejected, since operators could not see early who is
ready.

**Under protocol 2.** Nodes report ready only within the window, so the status shows nobody ready until then.

**Test.** `a_change_of_roster_counts_only_those_who_confirm_shortly_before_it_locks_in` in `engine/tests/engine/brakes.rs`, and
`a_validator_that_failed_long_before_a_change_of_roster_does_not_count_as_ready` in `sim/tests/nodes/motions.rs`.

**Cost.** A second report from each validator. A newcomer that is away for those 20 blocks makes the change lapse. One that fails after confirming
still counts, as it would just after the change.
