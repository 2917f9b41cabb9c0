# Faults that no release can fix (K90, K91, K95, K96, K102)

Models found these. [K89 was listed here, and has been fixed](k89-leader-misuses-approvals.md). So has [K91](../../decisions/list-of-writes.md).

| Id | Fault | Why no node or command can refuse | Test |
|---|---|---|---|
| K90 | A running module without `stepwise-buckets` can create money | Its sound `issue` and a faulty payment both raise a total, are signed by a member and declare nothing. One must run, and the other must not. [No such module is stored any more](../corrections/known16-unchecked-module-mints.md) | `a_sound_module_without_buckets_issues_money_and_declares_none` |
| K95 | A huge hold traps in 0.6.0's modules | The host cannot tell this trap from one that means something else, so it cannot supply the error. The call fails either way. [Later modules have the fix](../clients/huge-hold-traps.md), and the review fails the old ones | `the_overflow_of_a_huge_hold_in_0_6_0_is_found` |
| K96 | Below protocol 4, new items can outrun a ceiling | A block that passes more items is invalid there. What is left is to refuse sound calls, or to take the brake from the operators. No ceiling is set by default, and [protocol 4 has the fix](../budget/new-holds-starve-the-sweep.md) | `a_migration_ends_though_calls_add_more_items_than_both_ceilings_pass` |
| K102 | A cancellation can miss the lock height | Up to that height, a chain whose cancellation is still on its way has the same blocks as one with none. The second must go ahead. The command fails and says so | `test_a_cancellation_that_comes_too_late_fails` |

K102's wait of 20 s on a node of 0.6.0 is gone, with the code that served such nodes.

[The raise to protocol 6](../../decisions/protocol-raises-itself.md) ends K96, and K90 by holding the calls. K95 moves no money, as `a_huge_hold_fails_in_a_module_of_0_6_0_too_and_changes_nothing` shows, and only an upgrade may change an authorized module's error.

K102 is [a stated limit](../../../docs/concepts/limits.md#for-upgrades), which `a_cancellation_counts_only_if_it_is_in_a_block_by_the_lock_height` tests.
