# A validator that misses the founding cannot stand in for one that stops

The simulation found this. Three of four found a chain, one of them lies or stops for good, and the fourth comes late. It has no vote record, so it may not give up the stalled view, and the chain stays stopped. **It is open.**

**The fix that was designed.** Birthmarks can show that a home was made in place from an original key folder, and has never run. Such a home could take an empty record for complete.

**Why it was dropped.** A key folder cannot know that it was copied. In one world the fourth validator is late. In another a copy of its keys made a home, voted to finalize the stalled view, was heard only by the liar,
and was lost; then the original folder made this home. Its disk and every message are the same. The first world needs its vote to give up the view, and in the second that is a double vote, from a record that would also testify
as intact. No rule serves both, and safety comes first.

The chain goes on once the third founder is back, or by [a recovery](../../../docs/operate/disaster-recovery.md). Starting every founder at once avoids it.

`known_issue_a_validator_that_missed_the_founding_cannot_replace_one_that_stops` shows it.
