# The refusal of an unparsed request named no chain

**Found by** a model that tested the fix of K83. The 413 for long headers and the 400 for broken HTTP lacked `Stepwise-Chain`.

**Cause.** Those two were built below the router, as a second kind of refusal.

**Fix.** They are ordinary refusals, and the connection adds the common headers to every answer in one place.

**Test.** `test_the_refusal_of_long_headers_names_the_chain`.
