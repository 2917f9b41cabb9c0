# An interrupted `export` imported as a smaller ledger

Known from a review, and shown by a model that wrote none of the code: after SIGINT, SIGTERM or SIGKILL, three cut files in four imported, with as few as 9,277 of 400,000 accounts.

**Cause.** Each write ended with a whole row, and a finished export has nothing that a cut one lacks.

**Fix.** An unfinished export never ends with a whole row, and import already refuses such files.

- Rows are written in pieces of up to 4,096 bytes, which a pipe takes whole or not at all. Each piece but the last ends inside a row.
- A file may take part of a piece, on a kill or a full disk. So its length is kept ahead of the rows, and cut back after the last. Until then it ends in zeros.

An opening line that promises a closing one lost: every program that reads an export takes each line for a row, and people sort and filter them. `--out` with a rename would have left the documented `>` unsafe.
A finished export has the same bytes as before, and import is unchanged.

**Tests.** `an_export_that_stops_after_any_write_is_refused` and `a_file_of_whole_rows_imports_only_once_it_is_finished`.

**Cost and limits.** One system call for each 4 KB. A file opened with `>>` cannot be padded, so a cut inside a piece may by chance end a row there. A filter such as `head` makes whole rows of its own. `--expect-total` catches both.

**No import can tell (K67).** An export of accounts `a` and `b` that is cut after the first row is, byte for byte, the whole export of a ledger with only `a`. Any rule refuses both or neither. Demanding `--expect-total` for every file would refuse the documented command for all who have no second source for the sum.
