# Little held protocol 3 to its behaviour

Found by a model that wrote none of the code, by reading. The fingerprint covers only the table of rules, and no pinned chain had a call that fails its totals, a correction that succeeds, or a change of roster under protocol 3. Two builds could have differed there under one fingerprint.

**Cause.** The one pin of protocol 3 was a hash of some records, and of no header. The fingerprint's test hashed the whole row, so the next version's first field would have changed it.

**Fix.** Two chains are pinned by their last headers, beside the fingerprint. One is founded on protocol 3: it runs `marrow-v1`, fails a call that mints, runs two corrections with a refused lift and rival, calls a roll, withdraws one change of roster and enacts another.
The other takes protocol 3 in a paused fold, where a payment urges a parked account to its repair. The fingerprint's test lists its fields, and another fails if a field is in no list.

**Test.** `protocol_3_is_pinned_with_its_fingerprint` in `engine/tests/engine/golden.rs`, and those in `types/src/protocol.rs`. `an_audit_replays_a_chain_through_protocols_1_2_and_3` in `offline/src/verify/tests.rs` has `verify` cross both changes, as `tests/test_rolling.py` does on the real releases.

**Cost.** One more frozen module, of 137 kB.

The fingerprint still follows the table alone. A change of behaviour on a path that no pinned chain takes, such as forgetting 65,536 subjects, goes unseen.
