# Nodes counted a second draft of an operators' call

**Found by** a model, testing from outside. Two drafts of one call differed only in spacing. Both passed, and the money moved twice.

**Cause.** A decision voids the open motions with the same bytes. Only [drafting](respaced-call-runs-twice.md) compared the parsed JSON, which cannot help if both drafts exist already.

**Fix.** Pools refuse, and leaders leave out, an approval of a call if a decision since its draft has settled the same JSON, also earlier in the same block. No block's validity changes, so every protocol gets this. Drafting joins no such motion.

**Test.** `a_leader_passes_only_one_of_two_drafts_of_a_call`.

**Cost.** Checking an approval of a call reads each decision since its draft.

**Still open.** A leader that lies or runs 0.7.0 can count a twin, if a quorum of operators has signed both. Its block is valid, and from protocol 3 on updated validators vote for it. A model raced two drafts beside two validators of 0.7.0, and both ran in 4 of 6 races. `known_issue_a_lying_leader_passes_only_one_of_two_drafts_of_a_call` shows the valid block.

No fix for that was tried, for lack of time. A later protocol could void open calls by their parsed JSON. Under the present ones, validators could withhold their votes, as they do below protocol 3.
