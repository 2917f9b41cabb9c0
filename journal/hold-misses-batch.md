# A hold on transfers missed batches under older modules

Found by a model that wrote none of the code. Under the `marrow-v2.1` of 0.4.0 the command exited with 0, and a batch moved money.

**Cause.** A module without the `kinds` export shows only the outermost name of a call.

**Fix.** `upgrade hold --kind` refuses on such a module, and advises holding all calls. `marrow-v1` is exempt by its hash, since none of its calls
contains another.

**Under protocol 2.** The same, since no rule is involved.

**Test.** `test_a_hold_on_one_kind_is_refused_if_the_code_could_hide_it_in_a_batch` in `tests/test_motions.py`.

**Cost.** Such chains can hold only everything, short of `--any-kind`.

This release enacts no such module, so the script that found it was rerun with 0.5.0 founding the chain and enacting the modules.
