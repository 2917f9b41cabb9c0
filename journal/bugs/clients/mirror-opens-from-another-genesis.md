# The mirror takes the balances of any genesis folder for its chain's, and stays wrong in silence

**Found** by a model, testing 0.7.0 from outside.

**Kind:** Wrong. **Promises:** FEED2, MIRR1. **Takes:** a slip: `opening.jsonl` comes from another genesis folder, such as the dress rehearsal's import, or the first chain's after a successor was founded.

**Expected:** a refusal or a stop. **Got:** `init` exits with 0, and `run` logs nothing, with -4,993 on an account where the ledger has +7. It stores a posting whose `before` is 5,000 above its own balance.
**Runs:** 2 of 2. The control uses the chain's own genesis folder, and holds.

**Cause:** `create` in `clients/mirror/src/stepwise_mirror/database.py` drops the block's hash at height 0, and starts from the bare cursor `1`. The lines of `snapshot balances` have nothing else that names their ledger. At any later height the hash in the cursor binds them.

**Fix.** The file's last line has the ledger's root. `init` keeps it in the first cursor, and `run` compares it with the chain's genesis before it stores anything. Comparing in `init` lost, since that works with no node.

**Test.** `test_a_mirror_refuses_the_balances_of_another_genesis`.
