# `upgrade run` kept steps whose inputs had changed

**Found** by two models, testing 0.9.0 from outside (`runbook-skips-edited-rehearsal`, `upgrade-run-skips-the-named-disk`, `runbook-ignores-rehearsed-notice`). A module that failed `rehearse` with an edited script ended in `PASSED`. A named disk was ignored. A motion left 36 blocks where its own rehearsal had asked for 92, and lapsed.

**Cause.** The folder noted some options, the script only by its path, and nothing that the rehearsal had found.

**Fix.** The folder notes every option of the rehearsal, through a pattern that names each field, and the script's hash. It also notes the accepted kinds, the audit's expected changes, and the chain's protocol, block time and block weight. A step is repeated when one of its inputs differs, also after the draft, and the command looks at the chain before every step. The draft leaves the rehearsal's notice and the named disk's time. A rehearsal that foresees an objection stops the command.

After the draft, a command line with no option of the rehearsal keeps the earlier ones. Otherwise a short command on upgrade day would start hours of rehearsing with the defaults.

**Tests.** `a_step_counts_only_for_the_inputs_that_it_ran_with`, `test_the_rehearsal_is_repeated_for_an_edited_script_and_a_named_disk` and `test_the_motion_leaves_the_notice_that_the_rehearsal_asked_for`.

**Cost.** A folder that 0.9.0 began repeats its rehearsal once, since it does not say what that ran with.
