# A filtered feed skipped a payment that named a converting account

A model found it, testing 0.7.0 from outside.

**Cause.** The cursor moved past a call before the filter had decided on it. The filter then refused, and the page ended after the call that it had left out.

**Fix.** The cursor moves only once the call is kept or passed over.

**Test.** Only the tester's script. No shipped module has aliases and a fold, and a try with `marrow-jobs` as its own successor did not make the filter refuse.

**Cost.** That reader waits until the account is converted. The feed does not ask for that to happen sooner.
