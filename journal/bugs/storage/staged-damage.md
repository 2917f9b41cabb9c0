# Touching staged files just before a block overran the budget

Found by a model that wrote none of the code, on 0.5.0.

**How it showed.** A validator's segments got a new modification time 1.7 s before a block, and it took 3,126 ms of 2,000.

**Cause.** A staged file was judged by its length and modification time alone. The validator had reported its adopted steps already, dropped them, and converted them again inside the block.
That second sweep was also reported as `execution_ms`, and learnt as the cost of calls.

**Fix.** The spool keeps a checksum of what it has written to each file. A file with a new time is read against it once, and kept if its bytes are the same.
The producer drops spoiled steps before it times the calls, and that check and any second sweep count as the sweep.

**Tests.** `a_validator_whose_staged_files_are_touched_just_before_a_block_keeps_its_budget`, and `a_spooled_file_that_is_written_to_is_lost_only_if_its_bytes_change`.

**Cost.** The stager reads back what it writes, from the page cache. After a touch it reads all that is staged, which for a state over 6 GiB comes partly from the disk. That case was not measured.

**What cannot fit.** If the bytes are really changed or removed after the validator has reported, the block is already sized for them. It must convert those files' steps again, and no leader could have known.

**Runs.** On real nodes the script took at most 1,067 ms, and its control 948 ms. Two runs on an earlier build took 1,471 and 901 ms.
One of their controls failed, with 2,493 ms and 68 of them in the sweep, on a validator whose cores were shared with compilers.
