# An excerpt tells a batch's legs apart by their text

A payee's excerpt kept each object with any text that equalled one of its ids. So an account named `USD` or `1000` got the references of other legs with that currency or amount, and the whole leg if its payee had no posting.

The node now first finds the keys under which the call names accounts, and counts every text there as a party. A leg with two other parties is left out, with its reference.

That left aliases. Under `marrow-jobs`, a leg paid to a new number or a merged account names no account that has a posting. Its payee sees the postings, but neither the leg nor its reference.
Such a leg can also make `amount` look like a key for accounts. That hides a payee's own leg or, if no payee is named by its stored id, shows it another's. Only the module knows which texts are accounts, so the node now asks it.

A module with aliases answers the query `account_ids` with the ids that a name has stood for. The node asks about each text of a call that has no posting, and takes the first id that has one.
A module without that query costs one refused query for each page. Reporting each leg's parties in the block would also have worked, but every payment would have paid for it in bytes and time.
