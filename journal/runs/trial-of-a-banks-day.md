# A trial of a bank's day

A model that wrote none of the code ran this on 379d1d47, with four validators, a follower and 209 accounts. It followed the docs, and also read the server's source to choose its probes.

## What held

The chain went through v2, v3, v4, v4.1 and `marrow-jobs`. At each upgrade the follower, two mirrors and PostgreSQL were killed, and a validator was killed once. The bank paid with references, captured and exchanged.

- Both mirrors equalled the export, in 342 and 96 balances. So did 418 statements, each cut at a random height.
- Each of 754 payments ran once, and 502 of them were long-lived. Old ones were sent again throughout, across a move to SoftHSM, a revocation, a motion that replaced the keys, and a change of block time.
- Queries and proofs of another member's `accounts` and `position` got 403, as did sync, metrics and the operators' routes. `/v1/check` answered right and wrong guesses alike.

## What broke

- [Errors and a cursor](../bugs/clients/what-a-member-could-learn.md) revealed another member's holds and payments.
- [Excerpts](../bugs/clients/legs-by-alias.md) showed other legs of a batch. That is still open for aliases.
- A statement gave a batch's only reference to every leg.
- [Three slips](../bugs/clients/mirror-of-another-scope.md) left a mirror wrong with no error.
- Over TLS, `tx send` with a later key and no `--member` waited for the expiry and gave no reason. Both clients now refuse it before sending.
- Under `marrow-jobs`, a member gets 403 for a query of its own account by its new number. That is unchanged.

## Not tried

Returns, corrections, pots, recoveries, gaps in the index, midnight, large ledgers, and what response times reveal.
