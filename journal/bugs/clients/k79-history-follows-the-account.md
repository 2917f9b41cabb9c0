# An account's history went to its new owner, and the old one was not told (K79)

A model found it by reading. A wrong conversion then showed it: the bank's mirror kept a balance that was no longer its own, and its feed lost payments that it had given before.

**Cause.** Feeds and statements chose postings by the owner in the latest state, and nothing recorded an earlier one.

**Fix.** A posting belongs to whoever owned the account in its block. Both members' feeds stop with `changed-hands` at the change, and the new owner's statements start there.

| What moves the account | Who knows |
|---|---|
| A call | From protocol 5 the state, and so every node |
| An upgrade | A node that ran its block, since it compares every owner before and after. It keeps the list in `owners/` |
| A correction or a return | It takes a change back, so the history goes back too |

A node compares only at a repair, and at an upgrade that skipped the trial or declares a new `owner`. From protocol 5, a node that missed such an upgrade refuses members the blocks up to it.

**Designs that lost.**

- An owner in each posting costs an export for each account of each payment, and still tells nobody that a quiet account has gone.
- Recording conversions in the state needs two exports for each header, in the sweep's budget.
- To compare at every upgrade would stall members' feeds and keep a second state in plain use.
- A table of all owners in the index of statements leaves out every node without one.

**Tests.** Those in `server/src/routes/feed/owner_tests.rs`, and `test_a_member_is_told_when_an_upgrade_gives_its_account_away`.

**Cost.** After such an upgrade, members' feeds and statements wait until the node has compared, and it keeps the old state that long. It [resumes after a restart](restart-in-comparison-refuses-members.md). No large ledger was timed. A payment compares the bytes of each header that it writes.

**What remains.**

- Protocol 4 is frozen, so it records no call that changes an owner. No shipped module has such a call. An upgrade under it that a node did not compare is taken to have moved nothing.
- A call that moves money is examined only if it changes over 16 bytes of the header. It could hide a change of owner in a flag that chooses between two keys.
- A conversion may pass the trial and still move an account that was written later. Only a comparison shows that. To refuse until it ends would stop every member for about 25 minutes at each upgrade of 120 million accounts, and to answer meanwhile would leave the bug.
- A reader that passes an untried fold before a very large account is converted is not told if that account moves. Its history stays private.

**A twin.** A follower kept a member's numbering of an upgrade's block after a return or a correction had changed its accounts. It now counts again, which `a_members_numbering_is_counted_again_after_a_return` checks.

**Since protocol 6** the comparison is gone. [A conversion's owner is checked](../../decisions/owners-in-the-state.md), which ends all that remained for later blocks.
