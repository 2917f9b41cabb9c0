# An interrupted `export` imported as a smaller ledger

Known from a review, and shown by a model that wrote none of the code: after SIGINT, SIGTERM or SIGKILL, three cut files in four imported, with as few as 9,277 of 400,000 accounts.

**Cause.** Each write ended with a whole row, and a finished export has nothing that a cut one lacks.

**Fix.** An unfinished export never ends with a whole row, and import already refuses such files.

- Rows are written in pieces of up to 4,096 bytes, which a pipe takes whole or not at all. Each piece but the last ends inside a row.
- A file may take part of a piece, on a kill or a full disk. So its length is kept ahead of the rows, and cut back after the last. Until then it ends in zeros.

An opening line that promises a closing one lost: every program that reads an export takes each line for a row, and people sort and filter them. `--out` with a rename would have left the documented `>` unsafe.

**Tests.** `an_export_that_stops_after_any_write_is_refused` and `a_file_of_whole_rows_imports_only_once_it_is_finished`.

**Cost and limits.** One system call for each 4 KB. A file opened with `>>` cannot be padded, so a cut inside a piece may by chance end a row there. A filter such as `head` makes whole rows of its own. `--expect-total` catches both.

## Cut at a row's end (K67)

Such a file was, byte for byte, the whole export of a smaller ledger. So the export had to change.

**Fix.** Its first row ends in one blank and its last in two: tabs before the brace in JSON, and spaces in CSV's `guarded` cell. Import refuses a file with more of one than of the other, unless it has `--expect-total`. The last hold always ends the export, so that equal ledgers give equal lines in a fold too.

**Tests.** `an_export_that_was_cut_after_a_row_is_refused` and `an_export_that_lacks_either_end_needs_its_total`.

**Cost.** Two lines differ in white space from 0.7.0's export, and can between layouts that order holds differently. One row follows those of pots and members.

**Limit.** Files of other programs and of 0.7.0 have no marks, `jq` removes them, and they say nothing of rows in the middle. Only the total shows those losses.

| Option | Why not |
|---|---|
| A closing line or a new field | Every reader takes each line for a row, and some compare its fields |
| The count of rows in the first one | A fold's rows are known only after a second pass |
| Always demand `--expect-total` | It refuses the documented command, and many would copy the sum from the file itself |
