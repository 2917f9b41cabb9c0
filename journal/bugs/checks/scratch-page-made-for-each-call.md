# `verify` made a page again for each scheduled call

**Found** by a model, testing 0.9.0 from outside. On a small chain of `marrow-jobs` it had read 85 GB after five minutes, and had not ended.

**Cause.** A scratch store keeps no converted page, and converts its records again when it is read. Scheduled calls run one by one, in the order of their accounts, so each made the same page again, more than once.

**Fix.** Each thread remembers its last eight reads of such files.

**Test.** `a_scratch_store_predicts_a_page_once_for_reads_in_a_row`.

**Not checked.** I did not run the tester's audit again, so the test's count of predictions is the only evidence.

**Cost.** A copy of each page that is read alone, and up to 1 MiB for each thread. A schedule whose accounts come in no order still makes one page for each call.
