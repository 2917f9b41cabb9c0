# What an export lacks

A round trip through rows lost records, stored fields and payment ids without an error.

## Finding lost records

| Option | Verdict |
|---|---|
| Fail on a record that has money and no row | Lost. It misses settings, and fields that a row leaves out |
| Fail on any record without a row | Lost. Marrow's markers have none, and most exports are only read |
| End each export with a digest of its records | Lost. Every reader would meet that row, equal ledgers in two layouts would differ, and a digest cannot name what is lost |
| **Import the rows again while exporting, and add a row only if something is lost** | Chosen. It needs no knowledge of the module, and a sound module's export is unchanged. It takes a second pass, by account, since a header depends on its entries |

An account whose rows an import refuses by itself adds no row, so exports with Marrow's other currencies are as they were.

## The note of decisions

| Option | Verdict |
|---|---|
| White space alone, as in 0.9.0 | Lost. It let a file be paid twice |
| A row for every kind, in every format | Lost. Programs compare the exports of paused and provisional ledgers with others, as the outside checkers and the test of released data do |
| **A row for what costs money, and in an array for everything** | Chosen. What remains is that a program which rewrites lines drops a pause, a pending change, open motions, a way back, a block time or a capacity unseen (`known_issue_rewritten_lines_still_tell_of_a_pending_upgrade`) |

## What no import can know

A plain file that was cut between rows is byte for byte a whole, smaller file. Only a demand for `--expect-total` could refuse it, and that refuses every documented `genesis import FILE --out DIR` too (`known_issue_a_plain_file_that_was_cut_between_rows_is_refused`).

JSON that was joined from an escaping and a plain source is likewise a right file with a backslash in a memo. A refusal would stop every right file with `C:\temp` (`known_issue_json_joined_from_an_escaping_and_a_plain_source_is_refused`). [Both were weighed before](nothing-guessed-at-a-founding.md), and no new evidence in such a file was found.
