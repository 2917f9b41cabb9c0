# Checks that changed with the fixes to the seeded disasters

| Check | Before | Now |
|---|---|---|
| `catching up`, for votes | A started validator casts no vote below a block that a member of every quorum has ever held | The same while such members still hold it. Otherwise it may vote from the block before. Reads are checked as before |
| `known_issue_a_follower_that_knows_only_the_term_of_a_lost_recovery_follows_the_next` | It was expected to fail | It passes, with the same seed and steps, and without the prefix |
| The fault `Moves` | In a third of its cases no home that was left behind started | In those, one home moves again, and goes back as soon as the new one has a mark |
| The operators' snapshot | It was a copy of the highest home, even one too damaged to open | It is a copy of the highest home that opens |
| The operators' deleting of lost blocks | It covered homes whose history was above the loss | It also covers validators that are off and within two blocks of it, since consensus may store a lost block there |

The first row is seed 1419. Seven validators went back to homes that had voted for block 11, and lacked its seal. They cannot tell that from a run in which its few holders are gone, where they must vote to make the seal again. So the product was left as it is.
