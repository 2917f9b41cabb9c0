# Changed tests for 0.10.0: the sweep and the bounds

| Test | What changed | Why it is as strict |
|---|---|---|
| `engine/tests/engine/staging.rs`, `keeps_to` | The excuse for a damaged base ends with the block that met the damage | It used to last for the rest of the case, so this is stricter |
| `engine/tests/proptest-regressions/staging/saved.txt` | One more case that once failed | It adds a case |
| `engine/tests/engine/block_times.rs`, `the_terms_change_exactly_at_the_height_and_come_back_without_drift` | At 700 ms the block weight is 2,000,000, and was 1,166,666 | From protocol 7 on a block holds 20 transfers at least. The value is still exact, and the way back still has no drift |
| `fixtures/src/ledger.rs`, `finalize` | The sum of the block weight and the allowance saturates | It overflowed for the highest weights, which no test had used. The comparison is the same |
| `engine/tests/engine/staging.rs`, `the_lookahead_follows_the_ceiling_and_is_given_up_in_a_pause`, now `..._and_outlasts_a_pause` | It demanded that a pause frees the staged files. It now demands that the same files stay, that the same work counts after the pause, and that none is left at F | The old demand was [the bug](../bugs/sweep/b3-pause-drops-staged-work.md). Its other assertions are unchanged |
| `offline/src/verify/tests/registers.rs` and `offline/src/correct/tests/unfinished.rs` | A motion lowers the block weight by one, where it raised it by one | Their chain is founded with the largest weight that a motion can set. They need only a weight that differs from the founders', and assert the same |
