# A false handover aborted whoever checked it

**Found by** a model that wrote none of the code.

**How it showed.** One lying upstream sent a handover with a real sealed header, and a proof of one malformed page. The follower aborted, and so did `proof check`. It took no key.

**Cause.** `proven_epoch` opened the proof under the sender's own ledger roots, and never compared them with the sealed header's. `Proof::open` takes whatever a root leads to as well-formed,
so a page without items reached an index.

**Fix.** The roots are compared first, as a query's proof already did. A top page without items is also `Unproven`, whatever the roots.

**Test.** `a_handover_with_roots_of_its_senders_choosing_is_refused`, in `crates/node/chain/tests/chain/epochs.rs`.

**Cost.** One hash for each handover. Every handover that a node has made itself passes, so stored ones still open.

**Elsewhere.** The only other caller of `Proof::open` compares the roots first, and chunks, bodies and receipts are checked before they are used. Reading also found that a testimony's count of validators could overflow a quorum's arithmetic.
The fuzz targets had never got past a seal, so `handover`, `recovery`, `testimony` and `announcement` start from real sealed headers, and sign or hash their input where a mutation could not.
