# Nothing checked the totals of `marrow-v1`

Found by a model that wrote none of the code, in following up [the unchecked module](known16-unchecked-module-mints.md). No call is known that makes it create money.

**Cause.** The module is older than the section `stepwise-buckets`, and is never rebuilt, since every genesis names it.

**Fix.** The host knows the two buckets of the module with that hash, and protocol 3 checks its calls with them.

Starting new chains on a rebuilt module was the other way. It would have left out the chains that run the old one, and those founded on a folder of an earlier release.
A folder that is generated again would also no longer have fitted its chain, which `deploy up`, `ceremony join` and `verify` rely on.

**Under protocol 2.** It stays unchecked, since the check adds to a block's weight.

**Test.** `the_first_module_is_checked_though_it_describes_no_buckets` in `vm/tests/marrow.rs`, and `the_module_of_a_new_chain_has_its_totals_checked` in `engine/tests/engine/containment.rs`.

**Cost.** A transfer under `marrow-v1` weighs 3% more: 36,302 against 35,217. Its time was not measured. `runtime check` still calls the file unchecked, and protocol 3 still refuses to upload it.
