# The refusal of an unparsed request names no chain (open)

**Found by** a model that tested the fix of K83. The 413 for long headers and the 400 for broken HTTP lack `Stepwise-Chain`.

**Cause.** `OwnAnswers::refuse` writes its headers below the router, which knows the chain. No fix was tried.

**Test.** `test_known_issue_the_refusal_of_long_headers_names_the_chain`.
