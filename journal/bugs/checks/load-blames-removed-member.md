# `load` blamed the nodes when the operators removed a member

Found by a model that wrote none of the code. After `upgrade remove-members`, the right 403 counted as a valid transaction rejected, and a call accepted just before as lost.

**Cause.** The judge did not follow membership.

**Fix.** It reads it from the decisions. A transaction is `set_aside` if its signer was removed for some block of its life, and only the rejection "not a member" is then right. In return a call that runs after its signer's removal fails the run, which nothing had checked.

**Test.** `a_removed_member_is_turned_away_and_nobody_else_is`.

**Limit.** A record does not say at which height a node answered a submission, so a rejection that comes early, within the same transaction's life, passes too.
