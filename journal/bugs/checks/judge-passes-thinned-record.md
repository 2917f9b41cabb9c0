# `load --judge` passed a record from which lines had been removed

**Found by** a model that wrote none of the code.

**How it showed.** With its reads, statuses or submissions taken out, a record still passed.

**Cause.** Headers vouch for the blocks' results, and nothing vouched for the other lines.

**Fix.** Format 2 ends each writing with a checksum of its lines. A record fails `coverage` if one does not match, or if its last line is not one. It is not signed, so it shows an accident or an edit, and not a forgery.

Format 1 is still judged. Nothing can show what was removed from it, and the report says so.

**Tests.** `a_record_fails_if_any_line_is_removed_repeated_or_moved` and `a_record_of_an_earlier_release_is_judged_with_a_word_on_what_it_cannot_show`.
A model that wrote none of the code judged two changed tests as strict as before: that of a pause's excuse, whose edited record gets a fresh checksum, and that of a cut record, whose cuts now all fall in the checksum line.
It noted that the second had lost its uncut control, which is back.

**Cost.** 0.5.0 cannot read the new records. Each line is hashed when it is written and read.
