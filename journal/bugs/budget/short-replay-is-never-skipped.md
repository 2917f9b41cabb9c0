# With short blocks, a restored validator can miss its deadline (open)

**Found by** [three seeds](../../decisions/overruns-in-the-seeds-of-0.8.0.md). A validator went back to an old image, was away for a moment, and replayed a migration. In one it took over 25 s, and had 20.

**Cause.** A replay that would take under 30 s is never compared with a download. That is five blocks of 6 s, but more than the deadline's ten if blocks take under 3 s.

| Accounts in the test's migration, with 2 s blocks | 10,000 | 40,000 | 60,000 | 80,000 |
|---|---|---|---|---|
| Seconds until it serves, of 20 | 4.9 | 17.1 | 25.2 | 13.2 |

**Not built.** Without the 30 s, a validator on short blocks would give up its state after a few seconds of backlog. That seemed worse than a late return.

**Test.** `known_issue_a_restored_validator_returns_within_ten_short_blocks`.
