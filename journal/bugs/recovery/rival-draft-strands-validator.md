# A validator that took a rival draft never came back

Found by a model that wrote none of the code, on real processes.

- **How it showed.** Two drafts that lose nothing were applied at once, one to a single validator. It was still stale after 570 blocks.
- **Cause.** Both terms had one number, and so one tag on their messages. Each side took the other's votes for forged, and banned it. The validator never heard the quorum that would have called it back.
- **Fix.** The tag of a recovery's term names that very term, unless 0.5.0 drafted it.
- **Test.** `a_validator_that_took_a_rival_draft_with_the_same_number_is_not_banned_and_comes_back`.
- **Cost.** None.
