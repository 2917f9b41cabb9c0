# Another payment id passed for the rest of a file

Models that tested 0.9.0 found it twice (`status-takes-another-list-for-the-rest`, `file-status-counts-another-files-rows`). After a bank paid a forgotten row as `May#1`, the half-paid file `May` showed as paid, and could never be finished.
The HTTP route showed only a file's first envelope, and the dashboard's search did not know payment ids at all.

**Cause.** Members' ids and the clients' `ID#N` share one name space, and only the sender compared a record's nonce with the file's mark.

**Fix.** The mark is now defined once, in `types/src/payment_list.rs`. A later record counts only with the first one's mark, in both clients and in the route's new `summary`, which the dashboard shows. Once a file has begun, clients and nodes refuse its later ids to other calls. A file whose later id was taken before is refused whole.
If an id is taken in the one block between, the rest of the file is paid, and the run names the rows that need a new id.

I did not refuse every id that ends in `#` and digits, as the testers proposed. `Invoice #4711` is how people write, and 0.9.0 took it.

**Twins.** A new id with a blank at one end or an invisible character is refused. The route's answer has the hash of the id that it is about, so a proxy that turns `x/../plain` into `plain` is found out.

**Tests.** The first three of `tests/test_payment_verdicts.py`, and `a_list_that_has_begun_keeps_the_ids_of_its_later_envelopes`.

**Cost.** Asking for a file's first id looks up each of its envelopes.
