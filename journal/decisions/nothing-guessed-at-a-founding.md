# Nothing is guessed or dropped at a founding

Two expected-failure tests showed that an import kept the escapes in a joined file's memos (K68), and that a chain which was founded on an export ran the calls that the old one held.

## Memos

Import took one plain memo as proof that no memo in the file was escaped. A joined file defeats that.

| Option | Verdict |
|---|---|
| Refuse every memo that looks escaped, with `--keep-memos` as the way out | Tried for 0.8.0, and lost: that option turned every check off, and had no answer for a file that really is escaped |
| **The same refusal, and the user names the escapes or `none`** | Chosen. Import undoes what is named, and refuses a memo that such a source cannot have written, so a joined file fails under `backslash` too. The doubts about quotes and split numbers have words of their own |
| The same for JSON | Lost. JSON says what a backslash means, and a large file of right rows would need an option for one `C:\temp`. A JSON file is still refused if all of it may have been escaped a second time. One that is joined from such a source and a right one is read as JSON says |

The cost is that a CSV file with the memo `C:\temp` needs `--memo-escapes none`. One with `C:\data` does not.
A tool wrote 88 variants of two samples, as people save them. None was misread: 50 gave the same rows, 8 kept text that was changed on purpose, and 30 were refused with a cause.
A kind that is mistyped in the row of held calls is taken as it stands, since the old chain may have had calls that the new one lacks. The report prints it.

## The operators' decisions

A genesis document now has `held_calls`, which takes no bytes when it is empty, so older chains keep their ids. `import`, `from-snapshot` and `migrate` fill it. Before, operators had to pass the hold again while the new chain already ran.

| For the decisions that no genesis can carry | Verdict |
|---|---|
| `export` refuses | [Lost before](../../experiments/stricter-rows): most exports are only read |
| A row for each | Every reader of a paused or provisional ledger would meet rows that it never saw. The hold has one, since it must be carried |
| **Blanks in the first row, and `import` refuses without `--drop`** | Chosen. Readers of JSON and CSV see nothing. As with the marks of the first and the last row, a program that rewrites the rows removes them, and so does `--json` |

## Cut files and foreign chains

A review proposed to demand `--expect-total` for a file without an export's marks, and `--chain-id` or `--genesis` for `snapshot save`. Both would break the documented commands that others' scripts run, and a forced total is likely to be summed from the same cut file.
A plain file that is cut between rows is a valid file, so no check can find that. The report of such an import now says `UNCHECKED`, and has `may_be_cut`.
`snapshot save` is unchanged. It already prints the chain id and that it trusted the node, and refuses nodes that disagree or a `--base` of another chain.
