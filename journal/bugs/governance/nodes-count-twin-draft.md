# Nodes counted a second draft of an operators' call

**Found by** a model, testing from outside. Two drafts of one call differed only in spacing. Both passed, and the money moved twice.

**Cause.** A decision voids the open motions with the same bytes. Only [drafting](respaced-call-runs-twice.md) compared the parsed JSON, which cannot help if both drafts exist already.

**Fix.** Pools refuse, and leaders leave out, an approval of a call if a decision since its draft has settled the same JSON, also earlier in the same block. No block's validity changes, so every protocol gets this. Drafting joins no such motion.

**Test.** `a_leader_passes_only_one_of_two_drafts_of_a_call`.

**Cost and limit.** Checking an approval of a call reads each decision since its draft. A leader that lies or runs 0.7.0 can still count a twin, if a quorum of operators has signed both.
