# A mirror was opened that could never run

With a member's certificate and no `--owner`, `stepwise-mirror init --accounts` made a mirror of the whole ledger. `run` then refused that certificate's feed, and the database had to be emptied.

`init --accounts` now reads one page of the feed through the same function as `run`, before it commits. `init --balances` asks no node, so there the first `run` still finds the mismatch.
