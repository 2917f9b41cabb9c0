# Touching staged files just before a block overruns the budget (open)

Found by a model that wrote none of the code, on 0.5.0.

**How it shows.** A validator's segments got a new modification time 1.7 s before a block, and it took 3,126 ms of 2,000.

**Cause.** It has reported its adopted steps already. A changed file spoils them, and it converts them again inside the block.

**Fixed in part.** That second sweep ran inside the draft, so it was reported as `execution_ms`, learnt as the cost of calls, and free on modelled costs. The producer drops spoiled steps first, and times them as the sweep. The overrun stays. To try: if only the time differs, check the pages' hashes and keep them.

**Test.** `known_issue_a_validator_whose_staged_files_are_touched_just_before_a_block_keeps_its_budget` in `crates/node/tests/node/staging/overruns.rs`, expected to fail. Without the partial fix it sees no overrun at all, which fails CI too.
