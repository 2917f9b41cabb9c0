# `genesis import` stored other programs' escapes and guards as data

Found by a model that wrote none of the code. PostgreSQL's plain `COPY` turned the id `NORTH\ops` into `NORTH\\ops`, and a bank's CSV put an apostrophe before every id. Both imports exited with 0, with the right total. Ids can never be renamed.

**Cause.** The import judged each cell alone, and knew two kinds of damage to an id and none to a memo.

| Option | Why not |
|---|---|
| Decode the escapes | It is a guess: `C:\new` is also a path |
| Refuse backslashes in files with tabs only | MySQL escapes with commas too, and `COPY` escapes whole JSON rows |
| Refuse every value that looks escaped | It refuses any large file with one Windows path in a memo |
| Warn | The ids are then already stored |
| **Judge the whole file** | Chosen. A program that escapes does so everywhere, so one value that it could not have written clears the file |

**Fix.** `genesis/import/marks.rs` has a sign and a disproof for five conventions. A sign with no disproof stops the import, and `--keep-ids` or `--keep-memos` takes the text as it stands. `export` writes a backslash as `\u005c`, so its files are never in doubt.
The spreadsheet guards of a JSON file only get a warning, since `export` must be able to write any id there.

**Tests.** `another_programs_escapes_and_guards_are_refused_unless_they_are_meant`, `text_that_only_looks_escaped_is_kept_if_the_file_shows_that` and `an_export_is_never_in_doubt`.

A tool also wrote 99 variants of a CSV and a JSON sample, as people and spreadsheets save them. None was misread: 50 gave the same rows, 23 kept text that was changed on purpose, and 26 were refused with a cause.

## Joined files (K68)

A file that was joined from an escaping and a plain source disproved itself, and was taken as it stood. No import can tell it from one plain source with the same values.

**Fix for ids.** No other row clears the doubt about an id, so a right id such as `'7` needs `--keep-ids`. Exports never do. The test is `a_file_joined_from_an_escaping_and_a_plain_source_is_refused`.

**Fix for memos.** The same rule, and [the user names the escapes](../../decisions/nothing-guessed-at-a-founding.md) in place of `--keep-memos`. The test is `memos_joined_from_an_escaping_and_a_plain_source_are_refused`.
