# A long row of merges hid an old payment from its payee

A model found it, testing 0.9.0 from outside (`row-of-merges-hides-old-payment`). After about 1,020 merges, a search for a payment to an account's number found nothing, and the statement lost its payer and reference.

**Cause.** Excerpts ask the module's query `account_ids` what a name stood for. That walked the whole row and trapped at 1,024 reads, and the node took every failure for "no alias".

**Fix.** The module stops at 1,021 accounts, which is further than any call can have followed. Under any module, a failure of that query now refuses the read with 410, and an index that is being built makes it wait.

**A wrong first design** refused everybody whom the call paid. A payer could then have stopped a rival's feed for good, with a batch whose other leg names a long row of its own. So the node refuses only a reader with a posting that no other name in the call accounts for.

**Tests.** `no_row_of_merges_hides_a_payment_to_a_number`, and `an_alias_that_the_module_cannot_follow_stops_only_the_reader_that_it_may_mean`.

**What remains, by reading.** A call that pays one account both by its id and by an alias that the module cannot follow shows only the first leg's text, with all postings. A later module that drops the query altogether passes for one without aliases. Recording each name's meaning with the postings would end both, and was not built.
