# One parked account stopped every statement and feed (K55)

A model found it by reading.

**Cause.** What an upgrade takes for a pot is listed in the upgrade's block. A parked account's share is unknown until its repair, and the index read no later block meanwhile.

**Fix.** The index starts a new run after that block, holds it back from pruning, and reads it after the repair. A member's feed counts only its own conversions, whoever reads it, and so waits only for its own accounts.

**Tests.** `a_parked_account_holds_up_only_the_periods_with_its_upgrades_block` and `a_member_does_not_wait_for_the_repair_of_anothers_account`.

**Cost.** The follower reads every balance twice more.

**What remains.** The whole feed, an account's feed and a statement still wait if they include that one block. A reader can start after it.

For the whole feed no fix is possible. Of two repairs, one may take money from the account and the other none. Until then the chains are the same, but the block's list and every later `index` in it differ.
An account that has no call in that block could be answered, which was not built.
