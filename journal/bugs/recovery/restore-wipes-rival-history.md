# A restore destroyed the only copy of final blocks

Found by a model that wrote none of the code.

- **How it showed.** A follower had halted on two histories. Its message led to `snapshot restore`, which replaced its blocks with the rival's, unasked.
- **Cause.** Restore compared heights, and the halt was worded like a failure to reproduce a block.
- **Fix.** Without `--discard-newer` it refuses after such a halt, and if the snapshot's headers or recoveries contradict the node's. If nothing overlaps, the old blocks stay as hard links in `history/until-HEIGHT`. The halt has its own words.
- **Test.** `a_restore_refuses_a_higher_history_that_lacks_a_final_block_and_says_when_it_cannot_tell`, in `chain/tests/chain/epochs.rs`, and the last test of `cli/tests/devnet/restores.rs`.
- **Cost.** Those blocks keep their room until the operator removes them.

The script forks the chain by vouching for backups, which `node vouch` refuses on the machine that saw the later votes. It was run with another folder for the machine's memory.
