# The treasury's owner read every balance from its own feed

A model found it, testing 0.9.0 from outside (`treasury-feed-shows-foreign-balances`). Under `marrow-jobs` each fee posted a thousandth of a balance to `treasury`, which any member could open. Two accounts of its own on either side of a target's key told it which posting was whose. The dormancy sweep, the changeover's rounding and the statement showed the same.

**Cause.** The module kept what it collected in a member's account. The node rightly shows a member its own postings.

**Fix.** `marrow-jobs-3` collects in the *vault*. Its owner is the key of 32 zeros, and its id has 129 bytes, where members can open and name 128. Operators read it with the query `vault`. `pay_out` first spends what an earlier release left in `treasury`. The jobs still wait until `treasury` exists, as the manual said.

| Option | Why not |
|---|---|
| The node adds up a block's postings to a bystander | The owner can fill a block with accounts of its own around the target, and a lone dormant account is a block's whole sum |
| Make `treasury` nobody's | It may have a member's money, and that member's feed would stop with `changed-hands` |
| A short id of the operators' | A member can open it during the notice, and stop the jobs for good |
| A pot | Only conversions can fill one |

**Tests.** `no_charge_posts_to_a_members_account_but_the_one_that_it_charges`, and `the_operators_can_pay_out_what_an_earlier_release_collected_in_the_treasury`.

**Cost.** Each fee reads one more header, and its posting has a longer id. Neither was timed. `upgrade.toml` accepts more differences in scheduled calls' writes, since the first one creates a header.

**What remains, by reading.** A chain leaks until it enacts the new module, and its old postings stay readable. The `index` of a member's own scheduled calls shows how many others ran between them, and so whether a guessed account was charged at all. The public supply of kuna falls by each block's sum.
