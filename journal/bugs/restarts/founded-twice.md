# Founders that are all made again found the chain anew

Found by reading. It is fixed for copies over a day old, and open for younger ones and for disk images.

**What cannot be told apart.** `deploy init` writes the homes, they are copied to new machines, and they found the chain. In the other history every machine is lost, and the same folders are copied to new machines again.
Disks, memories and messages are the same, and the first must start with no further step. Only the time since `deploy init` differs.

**Fix.** A birthmark's name holds the moment at which it was made, and no tool changes that. A copy that names no vote and is over a day old takes no part in a founding until f + 1 others may. It names `node vouch`.

**Tests.** `a_copy_that_never_voted_knows_its_age_however_it_was_made`, `founders_that_are_all_made_again_from_old_copies_wait_and_name_the_remedy` and the one after it.

**Cost.** A deployment that starts over a day after `deploy init`, or with clocks that are a day wrong, needs `node vouch` on f + 1 homes. So does a ceremony whose homes were all copied, and waited that long.

**What stays.** Within the day the two histories can be equally old. An image of a home that never ran looks like a ceremony that waited for its launch day, on machines that have rebooted, and that must need no further step.
Asking for `node vouch` at every founding would close nothing: an operator would repeat it with the rest. `known_issue_founders_that_are_all_made_again_found_the_chain_anew` shows it.
