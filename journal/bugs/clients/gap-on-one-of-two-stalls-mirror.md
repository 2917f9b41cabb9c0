# One follower's gap stalled the mirror, and slow round trips could too (K59)

A model found it, testing 0.7.0 from outside.

**Cause.** Clients compared whole pages, and honest pages differ in length if a node lags or has a gap.

**Fix.** A request may name its last block with `until`. When pages differ, clients ask again up to the end that enough nodes have reached. Taking the shorter page as it is lost, since nobody would have confirmed its cursor.

**Test.** `test_pages_of_different_lengths_give_what_they_share`, for both clients.

**Cost.** Inside the gap only one of two nodes can answer, which [is no longer believed](k44-one-of-two-fakes-a-success.md) by default. The clients say so, and the script needs `STEPWISE_TRUST_EITHER=true`.

**Why no seal is checked instead.** A header has one plain hash over all of its block's receipts and postings. To check one outcome or one filtered page, a client needs every other member's too, which it may not see. The other node's header would help no more than a seal.

A proof of one call needs a tree in the header, and a filtered page also needs proof that nothing was left out. Protocols 1 to 4 have neither. An operator's whole feed could be checked, but Python would need the seals and handovers written a second time. That was not built.
