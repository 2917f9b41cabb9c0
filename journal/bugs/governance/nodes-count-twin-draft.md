# Nodes counted a second draft of an operators' call

**Found by** a model, testing from outside. Two drafts of one call differed only in spacing. Both passed, and the money moved twice.

**Cause.** A decision voids the open motions with the same bytes. Only [drafting](respaced-call-runs-twice.md) compared the parsed JSON, which cannot help if both drafts exist already.

**Fix.** Pools refuse, and leaders leave out, an approval of a call if a decision since its draft has settled the same JSON, also earlier in the same block. No block's validity changes, so every protocol gets this. Drafting joins no such motion.

**Test.** `a_leader_passes_only_one_of_two_drafts_of_a_call`.

**Cost.** Checking an approval of a call reads each decision since its draft.

**A lying leader** could still count a twin in 0.8.0, if a quorum of operators had signed both. Its block was valid, and from protocol 3 on updated validators voted for it. A model raced two drafts beside two validators of 0.7.0, and both ran in 4 of 6 races.

[Protocol 6](../../decisions/protocol-raises-itself.md#twin-drafts) makes that block invalid, and until the raise it gets no vote. The tests are `a_lying_leader_passes_only_one_of_two_drafts_of_a_call` and `before_the_raise_a_valid_block_that_passes_two_drafts_of_a_call_gets_no_votes`.
