# Founders that are all made again found the chain anew (open)

Found by reading.

**What cannot be told apart.** `deploy init` writes the homes, they are copied to new machines, and they found the chain. In the other history every machine is lost, and the same folders are copied to new machines again.
Disks, memories and messages are the same, and the first must start with no further step. Only the time since `deploy init` differs.

**Left to try.** Copies could need `node vouch` to found, always or once they are a day old. The first adds a step to every deployment, which an operator would repeat with the rest. The second only narrows the hole.

**Test.** `known_issue_founders_that_are_all_made_again_found_the_chain_anew`.
