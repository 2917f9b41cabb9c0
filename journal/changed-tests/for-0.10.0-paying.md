# Changed tests: paying

| Test | Change | Why it is as strict |
|---|---|---|
| `test_client_planted_bugs.py`, "believes a height" | The text that it replaces is now `in tips) >= needed` | The line was reworded. The same bug is planted, and the same test must catch it |
| `payments.rs`: `a_file_gives_the_same_calls_however_it_was_saved`, `a_doubtful_line_is_named` | They read the total through `totals()`, as text | The field became one total for each currency. The values are the same |
| `payment_ids.rs`, its unit tests | Imports only | `forget` moved to `keeping.rs` |
| `test_client_files.py` | It also runs the shared table | Nothing was taken out |
