# Only pruning and a restore remove a block

Five bugs had one cause: the history had to be one unbroken run that ends at the state, so whatever replaced the state emptied the history first. If every validator met the same fault, the
blocks were gone for good.

**Decision.** The history no longer depends on the state.

- A state sync always goes on from the history's last block, and stores the blocks between. If it ends at an earlier state than an interrupted attempt reached, it runs the stored blocks after it.
- Those blocks are written without a sync. The file `history/unsynced` names the first, and opening cuts back to it. That replaces wiping the whole history after a crash.
- If the run cannot go on, because peers have pruned a block or a late one is damaged, its files are renamed to `earlier-RUN-NAME`. Reads fall back on them, check each body and receipt against its header, and pass over any damage.
  They count towards the budget, and are pruned first. An empty file `moving-to-earlier-RUN` makes the renaming survive a crash.
- After damage, `Data::mend` checks the last 132 blocks and the handovers. If the damage is there, the state stays as the base of the download. Otherwise the state is removed.
- The marker `installing` has two new texts, `2 leftovers` and `2 download`, which say that the history stays. `1 leftovers` still means that a restore was erasing it. After `1 download`, from an earlier release, it is set aside.

**What lost.** Cutting the history back to the damaged block and fetching the rest keeps one run, and needs no new files. But it removes good blocks before their replacement is at hand, and peers promise only 16 whole ones.
Allowing holes in one set of logs fails where the new window overlaps the old run, since files are named by height.

**Cost.** A node whose state was damaged also downloads every block that it missed. A state sync waits for one of those for five attempts and 30 s, where it used to drop the history and go on.
A node without a state now remembers its blocks, so it halts on a recovery that leaves one out, as a healthy node does. 0.5.0 does not read or prune `earlier-*`, and wipes the history if it finds an unfinished download.

**What failed.** The first version waited until a third of the peers said that such a block was pruned. The simulation then stalled for good: all validators but one had lost their state, and that one had pruned the block.
`a_sync_ends_though_only_one_peer_has_a_state_and_that_one_has_pruned_the_blocks_between` holds the bound.
