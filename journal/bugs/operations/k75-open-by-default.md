# A home without `api_open` served the ledger to anybody (K75)

**Found** by a model, testing 0.7.0 from outside.

**Cause.** A missing line meant open, and `deploy init` wrote such homes.

**Fix.** It means closed. `deploy init` lists the tokens in a private file, and a devnet on loopback writes the line. Existing homes need an upgrade step.

**Tests.** In `tests/test_deploy.py` and `tests/test_access.py`. They were not run without the fix.
