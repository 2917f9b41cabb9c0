# Tests and judges that changed for 0.8.0: the simulator and restored checks

No existing limit, seed or workload was loosened. Row numbers are those of [the 26 weakened tests](restored-tests.md). The other edits are those of [the fourth reading](fourth-reading-of-changed-tests.md).

| Test or judge | Change |
|---|---|
| The checker `halts` | **Stricter.** The halt for a lost mark needs a witness that holds no mark. Lost data no longer excuses it. A new test has both sides |
| The simulator's faults (row 3) | **Stricter.** Only a halt for damage earns time for a download. Any halt did |
| The checker `pace` | The same rule. A new test shows each cause of a block with no step but the liar, and that new code excuses only its first block |
| The checker `catching up` | The same rule. A new test shows that a silent witness excuses votes, and not serving. Falling behind had such a test |
| `Cluster::vouch` | **Stricter.** A test fails at its end unless the node took both messages of each word. It does not demand that the word counted, which some tests forbid |
| `known_issue_each_single_block_of_a_migration_keeps_the_least_pace` | It calls the same check by another name |
| The crash at any write of a restore | It also runs on a snapshot with bodies |
| `a_check_notices_a_changed_cut_or_missing_file` | The same checks, in a function. With bodies it is [a new expected failure](../bugs/storage/snapshot-without-its-bodies-passes.md) |
| The pace's three lowered limits | The old 55,000, 55,000 and 29,000 calls are new expected failures |
| The pool's floods, outages and room (row 7) | Each also runs in blocks that other nodes fill, as in 0.6.0, with the same limits. Two whose premise is a block with room turn the filling off. The door's exact counts differ there: it queues all 10 a block sooner than 0.6.0 refused them |
| `nothing_accepted_expires_in_a_sudden_overload` (row 8) | The same checks, in a function. The old 10 blocks are a new expected failure |
| The run with every feature (row 2) | Unchanged. A second run has the drawn costs, and every checker but `budget`. The overrun has an expected failure that rests on no seed |
| Rows 9, 18 and 20 | Each has a new expected failure |
