# A new home that heard an old one first neither halted nor joined

Found by a model that wrote none of the code, on real processes.

- **How it showed.** A home that was made again learnt the epoch of [a given-up branch](given-up-epoch.md), and took two of its blocks. It then waited for the rest for ever.
- **Cause.** Those blocks had no seals, and only a node with a sealed block asked whether its branch was given up.
- **Fix.** One that knows of a change of roster asks too, and halts with the reason.
- **Test.** `a_node_that_has_only_the_terms_of_a_given_up_branch_finds_that_out`, in `chain/tests/chain/epochs.rs`, and `a_new_home_that_has_learnt_only_the_terms_of_a_given_up_branch_halts` for the node's part. Each fails without the fix.
- **Cost.** None. The home must still be made again.
