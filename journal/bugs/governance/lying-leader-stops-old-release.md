# A lying leader can stop validators on 0.4.0

**Found by** a model that wrote none of the code, by reading. **No fix is possible.** It no longer applies from 0.7.0 on, since that release does not run beside 0.4.0.

**How it shows.** With one operator's approval of a change of protocol, a leader can put that in a block although a validator lacks the protocol. Later releases vote for the block. 0.4.0 cannot decode it, and stops until it is upgraded. No answer is wrong.

**Why it stays.** 0.4.0 cannot be changed. The others could only vote against the block, and by what each has heard of its peers: the chain holds no record of releases.
A verdict must be the same on every node, since split ones stop the chain for good. 0.5.0 also takes the block, and protocol 1 is frozen.

**What avoids it.** Operators sign no change of protocol while a validator runs 0.4.0.

**Test.** `known_issue_a_leader_cannot_put_in_an_approval_that_a_validator_could_not_read` showed it, and [went with the code for 0.4.0](../../changed-tests/replaced-tests-node.md).
