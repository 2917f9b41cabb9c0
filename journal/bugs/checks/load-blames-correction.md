# `load` blamed the nodes for what a correction did

A model that wrote none of the code read this from the code: the books do not follow a correction, so after one a right answer can differ from them.

**Cause.** A correction's calls are governance messages, which the record did not hold.

**Fix, in part.** The record names the accounts that each block's corrections wrote, in the event `corrected`. A difference in such an account is no longer a wrong answer: it fails `coverage`, and names the correction and what to do.
Answers that still match the books count as checked.

The books cannot do more. A correction is stored bytes and its module's own rule for merging, and they know neither by design. Taking a node's next answer as the new truth would pass a wrong correction. `verify` checks corrections.

**Tests.** `what_a_correction_may_have_changed_is_unproven_and_no_other_answer_is`, and the end of `a_module_that_answers_wrongly_is_stopped_and_corrected`.

**Cost.** `load` fetches each block's body while a correction runs.
