# A newcomer's trial: a bank's developer

A model that wrote none of the code made this trial on commit cf16b973. It read no source until the job was done.

## What it did

It ran four validators on `marrow-v4`, and a follower with statements and a TLS listener, which it used with a member's certificate.

- A Python service made 60 payments, each exactly once. The service was killed twice, and the follower, a validator and the mirror once each.
- It signed a payment in Node.js from the API's page, placed and captured holds, and rotated its key.
- After upgrades to `marrow-v4.1` and `marrow-jobs`, another bank paid it by account number in a batch. The feed, statements, search and mirror showed its own legs and references, and none of the third party's.
- Both accounts' statements matched the PostgreSQL mirror in all 82 postings.

## What stopped it, and is now in the manual

- No page said how a test network reaches `marrow-v4`.
- A payment of 5 cents appeared in the statement as -994, because a posting is net of the fee that `marrow-jobs` charges.
- The reference omitted `marrow-jobs`, with its account numbers and its bucket `owed`. Its scheduled fees fail until the account `treasury` exists. An ordinary member opened that account after the upgrade, and received every bank's fees.
- A capture does not inherit its hold's reference.
- The Python client's `calls` cannot add a reference.

## Messages that misled it

- `balance --at` with today's date advises leaving out "the end", which is advice for a statement.
- With a member's certificate, `stepwise-mirror init --accounts` succeeds without `--owner`, and only `run` refuses.
- After a timeout, the Python client with one healthy node said that too few nodes confirmed its answer.

## What it did not try

It did not try proofs, an HSM, long-lived transactions, other currencies, merged accounts, a withdrawn certificate, pruning, a recovery, a mirror opened from a snapshot, or a day's close at midnight.
