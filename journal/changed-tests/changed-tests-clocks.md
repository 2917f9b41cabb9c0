# Changed tests: clocks and proofs

| Test | Change |
|---|---|
| `it_jumps_only_when_it_is_new_or_both_its_wall_clock_and_a_quorum_contradict_it` | It passes the agreed time as `NOW`, where that was `NOW..=NOW`. Its cases and answers are the same |
| `a_fifth_validator_joins_by_the_manual_and_the_former_set_cannot_fool_a_client_that_saw_it` | It also checks three proofs from before the handover |
