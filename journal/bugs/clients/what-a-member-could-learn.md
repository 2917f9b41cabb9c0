# Errors and a cursor told a member of another's business

`capture` and `exchange` compared a hold's terms before they checked the signer. Any member could thus confirm a guess at a hold's id, currency, payee, reference, amount and price. Now the hold exists only for its owner and its payee.

A full page of `/v1/payments` ended at the next call with that reference, even one that the reader may not see, and `next` gave its height and index. It now ends at the next visible call. A page that has looked at 10,000 calls with one reference still ends wherever it is.
