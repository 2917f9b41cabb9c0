# `rehearse` failed a right module if an account's owner was no member

Found by a model that wrote none of the code. With one of 16 members removed, `marrow-v2` failed with "calls refused because blocks did not keep up: 283".

**Cause.** The traffic was drawn from every account. Blocks leave a non-member's call out, and the rehearsal's pool counted it as refused after 8 blocks.

**Fix.** Only the accounts of the snapshot's members are drawn. Recorded calls of members who joined later cannot run on the snapshot, so they are left out, counted and warned of.

**Test.** `only_members_send`. There is no cost.
