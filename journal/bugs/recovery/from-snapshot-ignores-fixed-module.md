# `genesis from-snapshot --code` took a fixed module, and converted with the wrong one

**Found by** a model that wrote none of the code, on real processes.

**How it showed.** The chain stopped five items into a conversion that spoils owners. With the fixed module the command exited with 0, and all 300 owners were wrong, on a chain that no correction can mend.

**Cause.** An item gets the first enacted conversion that succeeds. `migrate` and `rehearse` check whether that overrules the given module, and this command did not.

**Fix.** It makes the same check, and refuses.

**Test.** `a_successor_is_refused_a_module_whose_conversion_it_would_not_use`.

**Cost.** With `--code`, the remaining items are converted twice more.
