# With short blocks, a restored validator could miss its deadline

**Found by** [three seeds](../../runs/overruns-in-the-seeds-of-0.8.0.md). A validator went back to an old image, was away for a moment, and replayed a migration. In one it took over 25 s, and had 20.

**Cause.** A replay that would take under 30 s was never compared with a download. That is five blocks of 6 s, but more than the deadline's ten if blocks take under 3 s.

| Accounts in the test's migration, with 2 s blocks | 10,000 | 40,000 | 60,000 | 80,000 |
|---|---|---|---|---|
| Seconds until it serves, of 20 | 4.9 | 17.1 | 25.2 | 13.2 |

**Fix.** The threshold is five blocks, whatever their time. The worry had been that a validator on short blocks would then give up its state for nothing. So a download must now win by two blocks, and by 4 s at least.

**Test.** `a_restored_validator_returns_within_ten_short_blocks`.
