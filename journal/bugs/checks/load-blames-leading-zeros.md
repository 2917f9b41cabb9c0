# `load` failed a right chain over the amount "007"

**Found by** a model that wrote none of the code.

**Cause.** Marrow ignores leading zeros in a request. The books read requests as strictly as answers, took the call for an unknown one, and lost track of its accounts.

**Fix.** Amounts and hold ids in calls and queries may have leading zeros, up to 200 digits. In an answer they are still wrong.

**Test.** `leading_zeros_are_ignored_in_a_request_and_wrong_in_an_answer`.
