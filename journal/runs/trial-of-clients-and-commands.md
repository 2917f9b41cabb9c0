# A trial of the clients and the operators' commands

A model that wrote none of the code tried commit 9398ca60 on local devnets of four validators. The machine was too busy to judge block times.

## Across releases

It ran the new command and Python client against nodes of 0.6.0. It ran both releases against a half-updated network, and against one that had rolled from 0.6.0 to protocol 4. It also ran those of 0.6.0 against a new chain.

No payment, query, page of the feed, proof, snapshot, motion or `node may-stop` gave a wrong answer. Most were judged by their exit codes, and each release checked the other's proofs. The new `marrow-v2` was enacted on nodes of 0.6.0, where both releases' `verify` passed, and on the half-updated network with approvals from both.

Three breaks lacked a step in the changelog, which now has them:

- `upgrade ready --at-least`, above the quorum, fails against a node of 0.6.0.
- 0.6.0 cannot save or open a snapshot under protocol 4.
- Against a node of 0.6.0, a bare `upgrade cancel` waits about 7 blocks before it signs. In one run with 6 s blocks it was decided at the lock height itself. The runbook now gives `--change`.

## The dashboard's seven wrong answers

All seven now give the expected answer in the page's data. The commands and `/metrics` agreed where they were compared. "Approved by" and the limiter of the pace were read only from the API, which blamed nobody in 60 samples.

One fault was new. With two of four validators killed, the reason under "may stop" named a healthy one as not voting, beside a count that did not.

## Imports

It imported 252 files: 12 sets of memos, each written in 21 ways. PostgreSQL wrote 9 of those ways, MySQL 6 and pandas 5. The last imitated a spreadsheet's UTF-16 text. Two more files were aimed at gaps seen in the source.

| Fault | Cause | Decision |
|---|---|---|
| MySQL's `NULL` became a memo | Any account's empty memo cell counted as proof that the word was meant | Always refuse it |
| `_x000D_` stayed in a memo that pandas had read from a workbook | A bare `&` elsewhere counted as proof, but that reader decodes only entities | Always refuse it |
| `--keep-memos` dropped quotes that the message had offered to keep | One sentence served every mark | Say that it drops them |
| PostgreSQL's tabs with `FORCE_QUOTE *` were refused in 7 of 12 files | Quoted numbers did not count as proof of quoting | Count them |
| MySQL's commas without quoting lost the quotes of the memo `"urgent"` | That file is valid CSV for other text | At first only documented. [It is now refused](../bugs/import/import-split-hold-id-and-whole-quotes.md) |
| `C:\temp\new`, `dir\`, and `"a, b"` between tabs were refused, though 0.6.0 read them rightly | Nothing else in those files shows how they were written | Keep the refusal, which names the option |

## Earlier reports and the runbook

`calibrate` took the chain's budget. Seven commands refused a URL as a path, though `--seen` said only "No such file". The OpenAPI document gives `Query` its fields, and the runbook says that old rules can come back.

Steps 1, 4, 5, 6 and 9 to 11 of the runbook passed on nodes of 0.6.0, and step 8 on an updated one. Steps 2 and 3 ran, and failed on the busy machine's speed. The runbook did not say where `running.wasm` comes from, and now does.

## Not tried

A browser, a real spreadsheet program, followers, recoveries and corrections across releases, lying nodes, step 7 with its options, and a client generated from the OpenAPI document.
