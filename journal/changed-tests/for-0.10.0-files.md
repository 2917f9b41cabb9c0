# Tests that changed with the second fixes to paying files

| Test | What changed | Why it is as strict |
|---|---|---|
| `each_file_is_paid_as_it_was_meant_or_refused`, in both clients | It also compares a case's `finishes`. The Rust one calls `check_cells`, where the reader's refusals of quoted cells have moved | No case changed, and the command makes the same calls in that order for a new file |
| `Case.python` in `tests/test_payment_verdicts.py` | It takes `trust_either` | It is off unless a test gives it |
