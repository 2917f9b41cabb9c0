# `tx send` exited 1 after a payment that succeeded

**Found by** a model that wrote none of the code, on 0.5.0. With stdout on a full disk or a closed pipe, the payee had the money and the code said that no node took it.

**Cause.** The error of printing was returned before the outcome was looked at. A full stderr made `eprintln!` panic as well.

**Fix.** `Output::announce` prints what cannot be taken back, and never fails. `tx send`, `--no-wait` and `tx status` use it, and no error message panics.

**Test.** `test_a_failure_to_print_changes_no_exit_code` in `tests/test_paying.py`.
