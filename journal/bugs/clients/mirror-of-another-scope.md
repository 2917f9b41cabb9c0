# A mirror kept balances that its feed did not cover

With the whole ledger's opening balances, and either `--owner` or a member's certificate, the mirror ran without an error while 151 of its 333 balances went wrong. With a signing key as `--owner`, 51 of 93 did.

The opening file and each page of the feed now name the member to which they are narrowed, and the mirror compares both with its own. For a list of `--accounts` it compares the owner that `/v1/balance` gives.
