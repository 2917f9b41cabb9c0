# An outside test of envelopes and payment ids

The tester is a model that wrote none of this code. It used the program of commit d4ccd1b0 as a bank would, and tried to make a payment run twice, vanish or leak.
**No payment under an id ran twice, and the ledger lost none.** The clients gave one wrong answer and one leak, which were open when this was written.

## What broke

| Kind | What happens | Seen |
|---|---|---|
| Wrong answer | Of a file of 1,524 rows, only the first envelope has run. `tx status --payment-id` prints `1024 succeeded, 0 failed, 0 unknown` and exits with 0, so a bank takes the file as paid. Nothing on chain says that `ID#1` should follow. Python's `paid` gives 1,024 successes too | 3 times; Python once |
| Leak | `tx send --file` uses the list's hash as its nonce, so a call's id has no secret in it. A payee's excerpt has that id, the signer and the expiry. Given the payment id, the rows' order and the other account, it found the other amount of a file of two rows in 3 to 4 s of Python. Only small or predictable files are exposed. Python's `pay` makes the same nonce | Twice |
| Manual | "A payment is its signer, expiry, nonce and call" holds only within one form. A transaction, an envelope of one call and an envelope with a payment id that shared those four all ran | Once |
| Trap | The `id` of an envelope of several calls is `unknown` to `/v1/transactions/ID` and `tx status` after its calls ran, and no block lists it. A client that applies the manual's search to that id concludes that nothing ran | Twice |
| Message | Under a suspension, an envelope with held and free calls gets `queued`, which speaks of the member's turn. A file's run then ends with "no answer from" a node, and names neither the suspension nor a revoked key | Several times; the key once |

## What held

Four validators had blocks of 1 s, beside a follower with statements and TLS, and the mirror. Four banks paid 235,140 different rows under 542 ids, of which one in twenty had to fail, and often sent an old list again.
Two signed by the API page's rules, and sent four copies to four nodes at once, with different nonces, starts and lives of 2 to 500 blocks. One used Python's `pay`. One used `tx send --file`, which it ran twice with a kill after up to 3 s before it let it finish.

Meanwhile there were 14 kills of one validator, a kill of all nodes, a state sync, a suspension, a provisional v2 and its return, v2, the fold and v4.

| Check | Result |
|---|---|
| Each row in the feed | Exactly once, with its payment id and index |
| The 317,191 outcomes that the banks were told | The feed's id, status and height |
| Each id's record, on five nodes | Equal, also on the synced one |
| The mirror | All 250,215 calls, and the available balances that the calls' texts give |
| Statements and proofs of seven accounts | Equal to those books |
| Three members' feeds over TLS | Exactly their calls, with no other member's envelope, nonce or posting |

These held in single trials:

- Another member's certificate got no record, outcome or sibling call, by any of the payer's ids or with its signed bytes.
- A file with rows added, cut, changed or reversed was refused. One cut to exactly its first envelope got the first outcomes. A file whose `ID#1` was taken was refused whole.
- Envelopes that were half done under a suspension finished once: after their expiry, with a rotated key, with another start, and after a kill of all nodes and a state sync. One that the fold split over two blocks ran once.
- Of three lists that raced under one id, one ran and the others failed with `payment-id-reused`.
- After the return, a file with v2's field `currency` got its first outcomes from both clients.
- On a chain from `genesis from-snapshot`, a half-paid file ran only its other 500 rows.
- Protocol 5 refused a file by name. Sent again and again across the change to 6, it ran once.
- Of 60 ways to save a file, `tx send` gave the first outcomes for 26 and refused the others. None paid again.

## Not tried

A record's expiry after three days, a recovery that loses blocks, a correction, parked accounts, an archive, an HSM, lying nodes, a file of a million rows, and any rate.
