# A quorum of disk images reverted a payment

This was a documented limit, which a model that wrote none of the code then showed. Three images, started while the fourth validator was off, sealed another block within 22 s.

**Cause.** An image keeps creation times, so nothing on the disk shows it.

**Fix.** Two things outside the disk are asked. The machine's memory holds the latest birthmark's name, written after that mark is synced: a home that is behind it is no original, and `node vouch` refuses it.
With no memory, a home that was last written over ten minutes ago counts only once all others have answered with a record. So do homes of 0.4.0.

**Tests.** `a_disk_that_goes_back_under_a_running_machine_is_known_and_cannot_be_vouched_for`, `an_old_home_is_an_original_only_while_its_machine_remembers_it_or_an_operator_vouches`,
`after_a_long_power_cut_all_resume_once_all_have_answered`, and an image among the restores on processes. The finder's script copies all four homes onto its disks before it begins, so it was given a `node vouch` after that step.

## What no rule can close

In one world all lose power at time t, f stay off, and the rest boot five minutes later. In another a quorum is imaged at t, the chain goes on for four minutes, and the images boot at the same moment
while all others are silent. The quorum's disks, memories, clocks and messages are the same. The first world must resume with no person, so the second forks.
If the others answer but never saw the later blocks, the same holds at any age, since a long power cut on all must resume once all are back. Only a counter that survives both power loss and restoring would part them.

`known_issue_young_images_of_a_quorum_on_rebooted_machines_fork_the_chain` shows it. [The decisions and costs](../../decisions/who-may-clear-a-muster.md) are shared with related bugs.
