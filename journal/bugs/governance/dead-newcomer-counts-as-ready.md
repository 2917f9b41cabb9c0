# A newcomer that had died still counted as ready

Found by a model that wrote none of the code. Two newcomers were killed 40 blocks before the lock height. The change locked in, and stopped the chain.

**Cause.** A report was made once, and counted for ever.

**Fix.** Under protocol 3 every "ready" is set aside 20 blocks before the lock height, and must be confirmed. The confirmation is signed under another
name, so a replay of the first report confirms nothing. Taking reports only in that window was rejected, since operators could not see early who is
ready.

**Under protocol 2.** Nodes report ready only within the window, so the status shows nobody ready until then.

**Test.** `a_change_of_roster_counts_only_those_who_confirm_shortly_before_it_locks_in` in `engine/tests/engine/brakes.rs`, and
`a_validator_that_failed_long_before_a_change_of_roster_does_not_count_as_ready` in `sim/tests/nodes/motions.rs`.

**Cost.** A second report from each validator. A newcomer that is away for those 20 blocks makes the change lapse.

## Newcomers that die after confirming (K8)

Under protocol 5 a validator objects in the last 5 blocks before the lock height, if a quorum of the new set counts as ready and it hears none. The change then lapses. `the_chain_outlasts_newcomers_that_die_just_after_confirming` shows it. Earlier protocols cannot take a report back.

## No rule can close the last gap

Take four validators A to D, of which C and D give their seats to X and Y after block H. Whatever the newcomers must sign first, there is a last such message before H is final. Compare two runs from there:

1. X and Y die. A, C and D hold H, and B is slow.
2. X, Y and B hold H too, and are cut off from the others. They are a quorum, and finalize H + 1.

A, C and D see the same in both. To go on in the first they must finalize an H + 1 of their own, which forks the second. If instead the newcomers may finalize nothing without a further word of the old set, that word is the handover, and the two runs start after it.

So newcomers can always die too late to be noticed. Over f of the new validators are then down, which stops any chain, and it resumes when enough return: `a_chain_that_waits_for_two_dead_newcomers_resumes_with_one`.
