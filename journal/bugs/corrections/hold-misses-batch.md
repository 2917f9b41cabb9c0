# A hold on transfers missed batches under older modules

Found by a model that wrote none of the code. Under the `marrow-v2.1` of 0.4.0 the command exited with 0, and a batch moved money.

**Cause.** A module without the `kinds` export shows only the outermost name of a call.

**Fix.** `upgrade hold --kind` refuses on such a module, and advises holding all calls. `marrow-v1` is exempt by its hash, since none of its calls
contains another.

**Under protocol 2.** The same, since no rule is involved.

**Test.** `test_a_hold_on_one_kind_is_refused_if_the_code_could_hide_it_in_a_batch` in `tests/test_motions.py`.

**Cost.** Such chains can hold only everything, short of `--any-kind`.

**Twin, found by reading.** Such a module could still be enacted over the hold, if 0.5.0's command had proposed it. Validators are now not ready for it while
single kinds are held, and nodes refuse such a hold once it is uploaded. `test_code_that_could_hide_a_held_call_is_not_enacted_under_a_hold_on_one_kind` shows both.

This release proposes no such module, so the script that found it was rerun with 0.5.0 founding the chain and enacting the modules.
