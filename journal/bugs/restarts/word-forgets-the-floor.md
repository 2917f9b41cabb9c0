# An operator's word makes a mark forget its floor (open)

Found by the checker `marks`, in one of 2,000 disasters. That run had no fork.

**How it showed.** Homes were restored from images, and one joined with a floor of 15. The chain stalled, and operators vouched for a restored home that had voted since. Its mark then had no floor, and view 6 as its last vote to finalize. The key had finalized view 7.

**Cause, by reading.** A word makes the mark again from the vote record, which does not note the floor of a join. That is how a word frees a joiner whose home is whole, but the guide lets operators vouch for any home that has run since it was restored.

**Not fixed.** The record could note the floor at the first vote above it. A word would then no longer free a joiner that has passed its floor.
