# Before protocol 4, the feed passed an upgrade that merges or splits holds (K48)

A model found it by reading. Such blocks have no postings, so a copy that applies the calls' texts went wrong in silence.

**Fix.** A node cannot know what a fold does to holds, so the feed stops at each one with `corrected`, as it does at a correction.

**Test.** `before_protocol_4_the_feed_stops_at_an_upgrade_that_may_merge_or_split_holds`.

**Cost.** A reader of such a block must give `past_corrections=true`, even if the fold keeps every hold.
