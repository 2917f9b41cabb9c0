# Two passing errors were said to be taken for answers (no fault)

Two leads came from reading. Both name code that was replaced before 0.6.0 was released.

| Lead | What the code does | Test |
|---|---|---|
| `Turns::may_have_recovery_after` takes any failed question for "no recovery", so a follower would relay a payment that waited through a loss | Commit 164f461 replaced it with `check_terms`, which relays nothing unless the node answers. One allowance was left: an upstream node that called the question malformed was taken for 0.4.0, with no recovery. That went with the code for old peers | `a_follower_relays_nothing_to_a_node_that_does_not_say_whether_there_was_a_loss`. It fails when the fault is planted again |
| `fetch` takes a passing error in `window_follows` for "no link", and stops the node | Commit 38ea000 replaced it with `check_is_linked`, which passes `Error::Retry` on. Only headers that lead elsewhere, or that enough peers have pruned, stop the node | The busy peer in `after_a_loss_of_0_5_0_the_very_state_that_is_taken_must_follow_from_the_nodes_last_block` |
