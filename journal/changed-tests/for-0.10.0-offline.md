# Tests that changed with the fixes for imports and exports

| Test | Change | Why it is as strict |
|---|---|---|
| `shipped_modules_match_their_sums_and_are_named_as_their_files` | It expects 66 modules, not 41 | The depot adds 25, which get the same checks |
| `rehearse/tests/depot.rs`, and `a_call_that_reads_a_new_register_is_compared_with_its_count_at_that_call` | They use the modules that are built from `runtimes/depot`, in place of stored files. `memo` is `note`, `open` is `enrol`, and `depot-3-newest` is `depot-3` | The modules have the same mistakes, and no assertion changed |
| The offline crate's fixture `Chain` | It takes its sample for traffic from Marrow's ledger whenever its own has other code | Every earlier chain with accounts has Marrow's first module, and gets the same sample as before |
| `an_answer_from_a_new_register_is_compared` | It also demands that `migrate` passes the right sum | Its other assertions are unchanged |
