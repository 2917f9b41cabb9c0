# A founder that joined again passed as an original

Found by a model that wrote none of the code, on real processes, in two ways.

**How it showed.** A founder first joined from a copy of its keys' folder, and after a disaster from the folder itself. With one true original that had been off, it released backups, and a final payment was gone with no command.

**Causes.** The ceremony gives birthmarks to a home from a folder that names no earlier join. Such a home has no record, and was doubtful only while it knew a certificate of the present term. So:

- It answered a roll call as sound before it had heard anybody, and the caller's muster was complete for good.
- In a later term that nobody present had begun, it was sound by its own count too.

**Fix.** A caller that knows of a vote or a certificate counts no peer without a record. And a home with true marks and no record makes itself a copy, on its disk too, once it knows that the chain has begun.
That comes before it writes a record, which would otherwise carry over into the next term.

**Tests.** `a_founder_that_joins_again_releases_no_backups`, `a_founder_that_joins_again_does_not_begin_a_later_epoch_again`, and `a_peer_with_no_record_is_no_witness_of_a_term_that_has_begun_whatever_it_says`.

**Cost.** `node vouch` does nothing for a home with no record, but at a founding or before a change that it joins. A founder that missed the founding is a copy until it votes.
